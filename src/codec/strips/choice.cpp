#include "codec/strips/choice.hpp"

#include <algorithm>

#include "codec/order/spread.hpp"
#include "codec/strips/cpu_time.hpp"

namespace farsolve::codec {
namespace {

constexpr Index kTrialTiles = 12;
constexpr double kAsSoon = 1.03;
constexpr Effort kEfforts[] = {Effort::none, Effort::plain, Effort::polished};

}  // namespace

std::vector<Trial> try_efforts(const Strip& strip, const Threads& threads) {
  const std::vector<Index> tiles = spread(strip.shape().tiles(), kTrialTiles);
  Bytes raw = 0;
  for (const Index k : tiles) raw += strip.tile(k).shape.raw_bytes();
  Spares<Encoder> encoders;
  const auto measure = [&](Effort effort) {
    std::vector<Trial> each(tiles.size());
    threads(std::ssize(tiles), [&](Index k) {
      encoders.use_one([&](Encoder& encoder) {
        const double start = thread_cpu_s();
        each[k].coded_bytes = double(encoder.encode(strip.tile(tiles[k]), effort).size());
        each[k].cpu_s = thread_cpu_s() - start;
      });
    });
    Trial all{effort, 0, 0};
    for (const Trial& one : each) all.coded_bytes += one.coded_bytes / raw, all.cpu_s += one.cpu_s / raw;
    return all;
  };
  measure(Effort::plain);  // an encoder's first tile also pays for its memory
  std::vector<Trial> trials;
  for (const Effort effort : kEfforts) trials.push_back(measure(effort));
  return trials;
}

double seconds_per_raw_byte(const Trial& trial, const Sender& sender) {
  const double cpu_s =
      trial.cpu_s + sender.cpu_s_per_raw_byte + trial.coded_bytes * sender.cpu_s_per_coded_byte;
  return std::max(cpu_s / sender.cores, trial.coded_bytes / sender.line_bytes_per_s);
}

Effort soonest(std::span<const Trial> trials, const Sender& sender) {
  require(!trials.empty() && sender.cores > 0 && sender.line_bytes_per_s > 0, "there is a way to send");
  const auto seconds = [&](const Trial& trial) { return seconds_per_raw_byte(trial, sender); };
  const double least = seconds(std::ranges::min(trials, {}, seconds));
  Effort choice = Effort::polished;
  for (const Trial& trial : trials) {
    if (seconds(trial) <= kAsSoon * least) choice = std::min(choice, trial.effort);
  }
  return choice;
}

}  // namespace farsolve::codec
