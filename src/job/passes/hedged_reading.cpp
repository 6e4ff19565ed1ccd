#include "job/passes/hedged_reading.hpp"

#include <numeric>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/validation.hpp"
#include "matrix/sources/part_blocks.hpp"

namespace farsolve::job {
namespace {

// A reader that was late, and has not answered a ping since, is still paused. Its twin is asked first,
// unless reading its share would take longer than the pause: if it has more parts than these, or strips.
constexpr Seconds kSilent{0.1};
constexpr Index kFewParts = 32;
// A worker that is still at its own parts is asked for one more in so many. With more, both would be late.
constexpr Index kOwnPerFurtherPart = 4;
// Beyond twice the time of half of the parts.
constexpr Seconds kWorthExplaining{0.5};

class HedgedReading {
 public:
  using Readings = std::vector<Reading>;

  HedgedReading(Peers& peers, std::span<const PlacedPart> parts, Hedging hedging,
                const std::function<void(const Reading&)>& read)
      : peers_(peers), hedging_(hedging), read_(read), lateness_(std::ssize(parts), hedging.rules) {
    for (const PlacedPart& part : parts) {
      std::vector<WorkerId>& readers = readers_.emplace_back(part.readers);
      if (std::ssize(parts) > kFewParts * peers.size() || matrix::is_strip(part.block.digest())) continue;
      std::ranges::stable_partition(readers, [&](WorkerId one) { return peers.silence(one) < kSilent; });
    }
  }

  Readings run() {
    const auto told_of_losses = peers_.on_loss([this] { changed_.notify(); });
    std::vector<Index> all(open_ = std::ssize(readers_));
    std::iota(all.begin(), all.end(), 0);
    Readings readings = from_others(all, {});
    const Seconds took = now() - began_;
    if (for_half_ && took >= 2 * *for_half_ + kWorthExplaining)
      spdlog::info("A pass over A took {:.2f} s, and half of it {:.2f}. The last rows came from {}",
                   took.count(), for_half_->count(), peers_[readings.back().reader].name());
    return readings;
  }

 private:
  using Asked = std::vector<WorkerId>;  // for the same parts, the first one first
  using Deal = std::map<std::optional<WorkerId>, std::vector<Index>>;

  struct Reader {
    Index own = 0;  // parts that it is reading as their first reader
    bool failed = false;
  };

  bool is_out(WorkerId worker) const { return peers_.is_lost(worker) || states_[worker].failed; }
  bool are_few_for(WorkerId worker, std::span<const Index> parts) const {
    return std::ssize(parts) * kOwnPerFurtherPart <= states_[worker].own;
  }

  // Each to its next holder, or to nobody.
  Deal deal(std::span<const Index> parts, const Asked& asked) const {
    Deal dealt;
    for (const Index part : parts) {
      const auto next = std::ranges::find_if(
          readers_[part], [&](WorkerId one) { return !is_out(one) && std::ranges::count(asked, one) == 0; });
      dealt[next == readers_[part].end() ? std::nullopt : std::optional(*next)].push_back(part);
    }
    return dealt;
  }

  Readings side_by_side(const Deal& dealt, const Asked& asked, bool counts) {
    const std::vector<Deal::value_type> shares(dealt.begin(), dealt.end());
    Readings all;
    for_each_index(std::ssize(shares), std::ssize(shares), [&](Index i) {
      const auto& [reader, parts] = shares[i];
      std::ranges::move(reader ? from(*reader, parts, asked) : without_holder(parts, asked),
                        std::back_inserter(all));
      if (counts) note_read(std::ssize(parts));
    }).value();
    return all;
  }

  Readings from_others(std::span<const Index> parts, const Asked& asked) {
    const Deal dealt = deal(parts, asked);
    for (const auto& [reader, own] : dealt) {
      if (reader && asked.empty()) states_[*reader].own = std::ssize(own);
    }
    return side_by_side(dealt, asked, /*counts=*/asked.empty());
  }

  // A reply has all of a call's parts. So a few that only a late reader has are asked of it again, or they
  // would keep the pass waiting for all that others have long since given.
  // Once it is out, any worker can get them from the store: from a holder that has restarted, or from parity.
  Readings without_holder(const std::vector<Index>& parts, const Asked& asked) {
    if (!asked.empty() && std::ranges::count(asked, asked[0]) == 1 && !is_out(asked[0]) &&
        are_few_for(asked[0], parts))
      return lateness_.await_due(), from(asked[0], parts, asked);
    changed_.wait([&] { return std::ranges::all_of(asked, [this](WorkerId one) { return is_out(one); }); });
    Deal stand_ins;
    for (const Index part : parts) {
      const auto is_holder = [&](WorkerId one) { return std::ranges::count(readers_[part], one) > 0; };
      Index tries = std::ranges::all_of(asked, is_holder) ? 0 : peers_.size();
      while (tries < peers_.size() && is_out((part + tries) % peers_.size())) ++tries;
      if (tries == peers_.size())
        throw Failure(error(Code::unavailable, "no holder of a part answers{}", last_failure_));
      stand_ins[(part + tries) % peers_.size()].push_back(part);
    }
    probe("solve.read_part_without_holder");
    return side_by_side(stand_ins, asked, /*counts=*/false);
  }

  Readings from(WorkerId reader, const std::vector<Index>& parts, const Asked& before) {
    Asked asked = before;
    asked.push_back(reader);
    const bool is_first = before.empty() && std::ranges::count(readers_[parts[0]], reader) > 0;
    std::optional<Readings> prevailed;
    const auto prevail = [&](Readings readings) {
      if (!prevailed) prevailed = std::move(readings);
      return Buffer();
    };
    const std::shared_ptr<void> settled(nullptr, [&](void*) {
      if (is_first) states_[reader].own = 0, changed_.notify();
    });
    bool has_begun = false;
    const auto by_reader = [&] {
      changed_.wait([&] {
        return is_first || states_[reader].own == 0 || is_out(reader) || are_few_for(reader, parts);
      });
      has_begun = true, changed_.notify();
      const Reading reading{calls_++, reader, parts, is_first};
      call(reading);
      return prevail({reading});
    };
    const auto by_others = [&] { return prevail(from_others(parts, asked)); };
    const auto await_turn = [&] {
      if (is_first) return await_time_to_hedge(reader, parts);
      changed_.wait([&] { return has_begun; });
      await_time_to_pass_substitute(reader, parts, asked);
    };
    hedged_call(peers_,
                {{reader, kOnlyOnFailure, by_reader},
                 {std::nullopt, kOnlyOnFailure, by_others, await_turn, hedging_.twins_share}},
                is_fault_of_work)
        .value();
    return std::move(*prevailed);
  }

  void call(const Reading& reading) {
    const Status status = capture([&] { read_(reading); });
    if (status) return;
    states_[reading.reader].failed = true, last_failure_ = ": " + status.error().message;
    changed_.notify();
    status.value();
  }

  void await_time_to_hedge(WorkerId reader, std::span<const Index> parts) {
    if (!hedging_.twins_share) lateness_.await_due(), peers_.probe(reader, kSilent);
    const Deal others = deal(parts, {reader});
    if ((others.contains({}) && !are_few_for(reader, others.at({}))) ||
        std::ssize(others) > hedging_.most_calls)
      wait_for_ever();
    hedging_.most_calls -= std::ssize(others);
    probe("solve.asked_other_copy_of_late_part");
  }

  // The first reader is still asked too, so a third is worth it only if there is another holder.
  void await_time_to_pass_substitute(WorkerId reader, std::span<const Index> parts, const Asked& asked) {
    if (deal(parts, asked).contains({})) wait_for_ever();
    for (sleep_for(kSilent); peers_.silence(reader) < kSilent; sleep_for(kSilent))
      peers_.probe(reader, kSilent);
  }

  static void wait_for_ever() {
    Signal().wait([] { return false; });
  }

  void note_read(Index parts) {
    lateness_.note_open(open_ -= parts);
    if (!for_half_ && 2 * open_ <= std::ssize(readers_)) for_half_ = now() - began_;
  }

  Peers& peers_;
  Hedging hedging_;
  const std::function<void(const Reading&)>& read_;
  Lateness lateness_;
  std::vector<std::vector<WorkerId>> readers_;  // by part
  std::vector<Reader> states_ = std::vector<Reader>(peers_.size());
  Index open_ = 0, calls_ = 0;
  const Instant began_ = now();
  std::optional<Seconds> for_half_;
  std::string last_failure_;
  Signal changed_;
};

}  // namespace

wire::PlacedParts::Part encode(const PlacedPart& part) {
  wire::PlacedParts::Part placed;
  *placed.mutable_block() = part.block;
  assign(placed.mutable_readers(), part.readers);
  if (part.planned_for) placed.set_planned_for(*part.planned_for);
  return placed;
}

PlacedPart decode(const wire::PlacedParts::Part& part, Index peers) {
  validate(all_below(part.readers(), peers), "a part is read by peers");
  return {part.block(),
          {part.readers().begin(), part.readers().end()},
          part.has_planned_for() ? std::optional(part.planned_for()) : std::nullopt};
}

std::vector<Reading> read_hedged(Peers& peers, std::span<const PlacedPart> parts, Hedging hedging,
                                 const std::function<void(const Reading&)>& read) {
  return HedgedReading(peers, parts, hedging, read).run();
}

// A strip has one other holder. The other copies of raw parts lie on all workers, so to pass their reader by
// takes many calls, and is worth it only against what lasts longer than a pause.
Hedging hedging_of_sums(std::span<const PlacedPart> parts, Bytes size, Index bearable) {
  static constexpr Lateness::Rule kBeyondAPause[]{{2, 1.5, Seconds(2.5)}};
  constexpr Bytes kSmallSums = 2 * kMiB;
  const bool is_cheap = size <= kSmallSums || (!parts.empty() && matrix::is_strip(parts[0].block.digest()));
  return {is_cheap ? Lateness::Rules(Lateness::kAlone) : kBeyondAPause, bearable};
}

}  // namespace farsolve::job
