#include "job/worker/low_rank/run_fetching.hpp"

#include "core/probe.hpp"
#include "job/protocol/decoding_time.hpp"
#include "job/protocol/hedged_call.hpp"
#include "numeric/low_rank/compression/joined_buffers.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Bytes kUsualReply = 2 * kMiB;
// Enough to fill a link between sites, although some of the readers are paused.
constexpr Index kCallsInFlight = 40;
// Every worker asks every other at once, so pings must be few.
constexpr Seconds kQuiet{0.2};
// A reader that answers pings is late after so many times the mean of the calls so far, and a little more.
constexpr double kLateFactor = 3;
// Other copies come from disk, and whole parts must be read for single rows, which makes yet more readers
// late. So a reader first gets as long as its share of A takes at this rate, up to a little over a usual
// pause.
constexpr double kBytesPerSecondOfPatience = 800e6;
constexpr Seconds kMostPatience{2.5};
// A twin must first go through a coded strip's factors, which makes it late for its own askers. So a reader
// gets this many times as long as its share takes to decode, within the same bound (journal/4902).
constexpr double kDecodingsOfPatience = 2;
constexpr Seconds kLeastPatienceIfCoded{0.3};
// All its readers are asked at once, and one busy machine would hold up every block that it has rows of. It
// is late once three in four have answered, and it has had so many times as long and that patience. Among
// fewer workers, each reads many strips in turn, and a twin has no time to spare.
constexpr double kLateIfCoded = 1.3;
constexpr Seconds kLeastMargin{0.5};
constexpr Index kFewestToShareReading = 32;

class Fetching {
 public:
  Fetching(Peers& peers, const WantedRuns& wanted, const std::function<void(Index, Buffer)>& take,
           const matrix::Shape& shape, Index calls)
      : peers_(peers),
        wanted_(wanted),
        take_(take),
        patience_(shape.is_coded()
                      ? std::clamp(kDecodingsOfPatience * time_to_decode(shape, shape.n / peers.size()),
                                   kLeastPatienceIfCoded, kMostPatience)
                      : std::clamp(Seconds(double(shape.n * shape.row_size() / peers.size()) /
                                           kBytesPerSecondOfPatience),
                                   kQuiet, kMostPatience)),
        slack_(2 * patience_ + 4 * time_to_decode(shape, shape.n / peers.size() + shape.rows.largest())),
        look_(shape.is_coded() ? kQuiet : std::max(kQuiet, patience_ / 2)),
        rule_{4, kLateIfCoded, std::max(patience_, kLeastMargin)},
        lateness_(std::max(calls, rule_.calls_per_open),
                  {&rule_, shape.is_coded() && peers.size() >= kFewestToShareReading}),
        open_(calls) {}

  struct Part {
    const wire::PlacedParts::Part* placed;
    std::vector<Index> positions;
  };

  // The parts' other copies lie on many workers, so a reader that is late costs each of those little.
  void from_usual_reader(std::span<const Part> parts) {
    const WorkerId reader = parts[0].placed->readers(0);
    const bool has_copies =
        std::ranges::all_of(parts, [](const Part& part) { return part.placed->readers_size() > 1; });
    const Instant began = now();
    // Its near tiles serve the next round, so the usual reader goes on even if others were quicker.
    const auto ask_reader = [&] {
      from(reader, parts, Abandoned::runs_on);
      return ++answers_, waited_ += now() - began, Buffer();
    };
    const auto ask_others = [&] {
      probe("low_rank.asked_other_copy_for_runs");
      for_each_index(std::ssize(parts), kCallsInFlight, [&](Index i) { from_others(parts[i]); }).value();
      return Buffer();
    };
    const auto await_slowness = [&] {
      while (answers_ == 0 || now() - began <= kLateFactor * waited_ / answers_ + slack_) sleep_for(look_);
    };
    const Way others =
        has_copies ? Way{std::nullopt, {patience_, kUntilDone, &lateness_}, ask_others, await_slowness}
                   : Way{std::nullopt, kOnlyOnFailure, ask_others};
    hedged_call(peers_, {{reader, kOnlyOnFailure, ask_reader}, others}, is_fault_of_work).value();
    lateness_.note_open(--open_);
  }

  bool is_complete() const { return is_complete_; }

 private:
  bool is_only_with(WorkerId reader, const Part& part) const {
    return std::ranges::all_of(part.placed->readers(),
                               [&](WorkerId other) { return other == reader || peers_.is_lost(other); });
  }

  // Any worker can get a part from the store: from a holder that has restarted since, or from its parity.
  void from_others(const Part& part) {
    const auto& readers = part.placed->readers();
    const std::vector<WorkerId> holders(readers.begin() + 1, readers.end());
    const auto ask = [&](WorkerId worker) {
      return from(worker, {&part, 1}, Abandoned::is_cancelled), Buffer();
    };
    const auto answer = peers_.ask_any(holders, {kQuiet}, ask);
    if (answer || !is_fault_of_peer(answer.error())) return void(answer.value());
    std::vector<WorkerId> stand_ins;
    for (Index i = 0; i < peers_.size() && stand_ins.size() < 2; ++i) {
      const WorkerId worker = (part.placed->block().index() + i) % peers_.size();
      if (!peers_.is_lost(worker) && std::ranges::count(readers, worker) == 0) stand_ins.push_back(worker);
    }
    probe("solve.read_part_without_holder");
    peers_.ask_any(stand_ins, {kQuiet}, ask).value();
  }

  void from(WorkerId reader, std::span<const Part> parts, Abandoned abandoned) {
    wire::ReadRuns request;
    request.set_epoch(wanted_.epoch);
    request.set_samples(wanted_.order.samples);
    assign(request.mutable_whole(), wanted_.order.whole);
    assign(request.mutable_sketched(), wanted_.order.sketched);
    request.set_tolerance(wanted_.order.tolerance);
    request.set_least_norm(wanted_.order.least_norm);
    request.set_is_terse(!wanted_.order.is_plain);
    request.set_takes_bundles(wanted_.order.takes_bundles);
    std::vector<Index> positions;
    for (const Part& part : parts) {
      if (is_only_with(reader, part)) request.set_only_here(true);
      wire::ReadRuns::Part& asked = *request.add_parts();
      *asked.mutable_block() = part.placed->block();
      for (const Index position : part.positions) {
        wire::ReadRuns::Row& row = *asked.add_rows();
        row.set_position(positions.emplace_back(position));
        assign(row.mutable_own_tiles(), wanted_.own_tiles.at(position));
      }
    }
    const With<wire::RunsRead> reply = peers_.call<wire::RunsRead>(reader, request, {}, abandoned).value();
    if (wanted_.order.is_further() && !reply.message.is_terse()) return void(is_complete_ = false);
    const std::vector<Buffer> rows = split_buffers(reply.payload, std::ssize(positions));
    for (std::size_t i = 0; i < rows.size(); ++i) take_(positions[i], rows[i]);
  }

  Peers& peers_;
  const WantedRuns& wanted_;
  const std::function<void(Index, Buffer)>& take_;
  const Seconds patience_;
  const Seconds
      slack_;  // a reader of a coded matrix waits for other compressors, and decodes its other parts
  const Seconds look_;
  const Lateness::Rule rule_;
  Lateness lateness_;
  Index open_, answers_ = 0;
  Seconds waited_{};
  bool is_complete_ = true;
};

}  // namespace

bool fetch_runs(Peers& peers, const Tiling& tiling, const matrix::Shape& shape,
                const wire::PlacedParts& parts, const WantedRuns& wanted,
                const std::function<void(Index, Buffer)>& take) {
  std::map<Index, Index> positions;  // in the tiling, by those in the stored matrix
  for (const auto& [position, tiles] : wanted.own_tiles)
    positions[shape.rows.position_of(tiling.rows[position])] = position;
  // Each compressor begins with another reader.
  std::map<Index, std::vector<Fetching::Part>> by_reader;
  for (const wire::PlacedParts::Part& placed : parts.parts()) {
    validate(is_below(placed.block().index(), shape.parts()) && !placed.readers().empty() &&
                 all_below(placed.readers(), peers.size()),
             "a part is read by peers");
    Fetching::Part part{&placed};
    const auto first = positions.lower_bound(shape.start(placed.block().index())),
               end = positions.lower_bound(shape.start(placed.block().index() + 1));
    for (auto row = first; row != end; ++row) part.positions.push_back(row->second);
    positions.erase(first, end);
    // The reader answers in the order of their numbers in A.
    std::ranges::sort(part.positions, {}, [&](Index position) { return tiling.rows[position]; });
    if (!part.positions.empty())
      by_reader[(placed.readers(0) + peers.size() - peers.self()) % peers.size()].push_back(std::move(part));
  }
  validate(positions.empty(), "every row has its part");

  std::multimap<Index, std::span<const Fetching::Part>> by_turn;
  for (const auto& [turn, some] : by_reader) {
    Bytes size = 0;
    for (std::size_t first = 0, end = 0, lap = 0; end < some.size();) {
      size += std::ssize(some[end++].positions) * wanted.row_size;
      if (size < kUsualReply && end < some.size()) continue;
      by_turn.emplace(Index(lap++) * peers.size() + turn, std::span(some).subspan(first, end - first));
      first = end, size = 0;
    }
  }
  std::vector<std::span<const Fetching::Part>> calls;
  for (const auto& [turn, some] : by_turn) calls.push_back(some);
  if (wanted.backwards) std::ranges::reverse(calls);
  Fetching fetching(peers, wanted, take, shape, std::ssize(calls));
  // A coded part is decoded once for all who have asked by then.
  for_each_index(std::ssize(calls), shape.is_coded() ? std::ssize(calls) + 1 : kCallsInFlight, [&](Index i) {
    fetching.from_usual_reader(calls[i]);
  }).value();
  return fetching.is_complete();
}

}  // namespace farsolve::job::low_rank
