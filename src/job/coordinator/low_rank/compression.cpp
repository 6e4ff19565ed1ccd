#include "job/coordinator/low_rank/compression.hpp"

#include <numeric>
#include <ranges>

#include "core/api/parts.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/protocol/decoding_time.hpp"
#include "numeric/low_rank/fine/strip.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr Seconds kBetweenOrders{1};

// Of A's entries. With more, the dense method is quicker.
constexpr double kMostEntries = 0.6;
// A few strips may be dense in any matrix, as those of constraints are. They do not wait for a verdict.
constexpr Index kStripsPerDenseOne = 8;
constexpr Index kStripsPerLastOne = 16;
// Once all but one in so many compressors are done, those may take so many times as long, and a little more.
// The first rule is for a whole site, or the many that share their cores.
constexpr std::pair<Index, double> kLateCompressors[]{{2, 3}, {8, 1.05}};
constexpr Seconds kLateMargin{0.7}, kBetweenLooks{0.1};
// If there are workers to spare, the coordinator is the first of them.
constexpr double kCoordinatorsShare = 0.45;
constexpr double kMoreForQuickest = 0.2;
// Of a strip: so much of its share must be left, for a worker to get one because it has the rows.
constexpr double kLeastRoom = 0.5;
// With so many workers there are so many patches that both holders of one are often paused. But a third is
// worth only so small a part of their memory (journal/4341).
constexpr Index kWorkersForThirdHolder = 48;
constexpr Bytes kMemoryPerThreeCopies = 24;
// So many mostly wait for the last strips, and during the skeleton rounds. The patches' tiles move meanwhile,
// if their holders have ample memory (journal/4903).
constexpr Index kWorkersIdleInRounds = 48;
constexpr Bytes kMemoryPerEarlyPatch = 12;
// Of the time after which a job that waits for lost patches would be restarted.
constexpr double kLongestReplacement = 0.5;

// A site gets strips as it has parts to read, so rows that lie in one site are compressed there.
std::vector<double> shares_of(const std::vector<lu::WorkerSlot>& worker_slots,
                              std::span<const PlacedPart> parts) {
  std::map<lu::SiteId, double> read, threads;
  for (const PlacedPart& part : parts) ++read[worker_slots[part.readers[0]].site];
  for (const lu::WorkerSlot& slot : worker_slots) threads[slot.site] += double(slot.threads);
  std::vector<double> shares;
  for (const lu::WorkerSlot& slot : worker_slots)
    shares.push_back(slot.threads > 0 ? (read[slot.site] + 1) * double(slot.threads) / threads[slot.site]
                                      : 0);
  return shares;
}

// By strip: who reads most of its rows. A coded part has many of them, which then need not travel.
std::vector<WorkerId> main_readers(const Tiling& tiling, const DistributedMatrix& matrix) {
  std::vector<WorkerId> readers;
  for (Index strip = 0; matrix.shape().is_coded() && strip < tiling.blocks(); ++strip) {
    std::map<WorkerId, Index> rows;
    for (const Index row : std::span(tiling.rows).subspan(tiling.starts[strip], tiling.width(strip)))
      ++rows[matrix.parts()[matrix.shape().part_of(row)].readers[0]];
    readers.push_back(
        std::ranges::max_element(rows, {}, [](const auto& entry) { return entry.second; })->first);
  }
  return readers;
}

// Only a little, since a pace changes within a minute.
void favour_the_quick(std::vector<double>& shares, const std::vector<double>& paces) {
  for (std::size_t worker = 0; worker < shares.size(); ++worker) {
    const auto slower = std::ranges::count_if(paces, [&](double pace) { return pace < paces[worker]; });
    shares[worker] *= 1 + kMoreForQuickest * double(slower) / double(paces.size());
  }
}

// A second holder mostly hides pauses. Without those, it would cost a model's job more than making the copy
// did.
Index fine_copies(const Settings& settings, const WorkerGroup& worker_group, const pb::Attempt& attempt,
                  Bytes size) {
  if (settings.twins == 0) return 1;
  if (worker_group.paused_share() < settings.least_paused_share) return attempt.cross() ? 1 : 2;
  Bytes memory = 0;
  for (const Member& member : worker_group.members()) memory += member.memory;
  return worker_group.size() >= kWorkersForThirdHolder && 3 * size <= memory / kMemoryPerThreeCopies ? 3 : 2;
}

wire::FillPatch request_to_fill(Epoch epoch, const FineLayout& layout, Index patch, const Holders& sources) {
  wire::FillPatch request;
  request.set_epoch(epoch);
  *request.mutable_layout() = layout.encode();
  request.mutable_layout()->clear_holders();
  request.set_patch(patch);
  for (const Index strip : layout.strips_of(patch))
    assign(request.add_sources()->mutable_workers(), sources[strip]);
  return request;
}

// What the rounds of the strips that were just compressed took: the median, and the most.
std::string describe_rounds(const std::map<Index, wire::MadeStrip>& strips) {
  std::vector<std::string> rounds;
  for (int number = 0;; ++number) {
    const auto figures = [&](auto figure, double unit) {
      std::vector<double> all;
      for (const auto& [strip, made] : strips) {
        if (number < made.rounds_size()) all.push_back(double((made.rounds(number).*figure)()) / unit);
      }
      std::ranges::sort(all);
      return all.empty() ? "" : fmt::format("{:.2f} ({:.2f})", all[all.size() / 2], all.back());
    };
    using Round = wire::MadeStrip::Round;
    if (figures(&Round::bytes, 1).empty()) return fmt::format("{}", fmt::join(rounds, ", and then "));
    rounds.push_back(fmt::format("fetched {} MB in {} s and worked for {} s", figures(&Round::bytes, 1e6),
                                 figures(&Round::fetching_s, 1), figures(&Round::working_s, 1)));
  }
}

}  // namespace

Compression::Compression(const Services& services, JobJournal& job_journal, WorkerGroup& worker_group,
                         DistributedMatrix& matrix, const Checkpoint& checkpoint,
                         const RecoveredState& recovered)
    : services_(services),
      job_journal_(job_journal),
      worker_group_(worker_group),
      matrix_(matrix),
      checkpoint_(checkpoint),
      recovered_(recovered) {}

void Compression::plan(const Settings& settings, const pb::Job& job, pb::Attempt& attempt) {
  if (attempt.tolerance() == 0) return;
  const bool has_own_copy = scheduler::is_fp64_rung(attempt);
  if (settings.fine_copy == 1 && !has_own_copy)
    attempt.set_fine_tolerance(job.low_rank_allocation().fine_tolerance());
  if (settings.fine_copy > 1 && !has_own_copy)
    attempt.set_fine_tolerance(settings.fine_copy == 2 ? kNineDigits : kSixDigits);
  if (job.n() >= settings.sketch_from_n)
    attempt.set_samples(
        samples_for(attempt.fine_tolerance(), attempt.dtype() == pb::COMPLEX128, job.matrix().has_coding()));
}

std::optional<AttemptFailure> Compression::run(const Tiling& tiling, bool needed) {
  pb::Attempt& attempt = job_journal_.attempt();
  const bool may_go_dense = scheduler::may_go_dense(job_journal_.job());
  fine_layout_ = surviving_fine_layout(worker_group_.surviving(), recovered_.with_analysis, tiling.blocks());
  if (needed) {
    main_readers_ = main_readers(tiling, matrix_);
    holders_ = able_ = likely_holders(tiling.blocks());
    if (std::ssize(recovered_.strip_holders) < tiling.blocks()) {
      job_journal_.begin_activity("compressing the matrix");
      if (attempt.compressed_bytes() > 0) probe("low_rank.compressed_strip_again");
    }
    judged_ = attempt.compressed_bytes() > 0 || !(may_go_dense || attempt.cross());
    for (Index strip = 0; strip < tiling.blocks(); ++strip) {
      for (const WorkerId holder : holders_[strip])
        scope_.spawn([=, this, &tiling] { make_strip(tiling, strip, holder, holders_[strip][0]); });
    }
    scope_.spawn([this, &tiling] { hedge_late_strips(tiling); });
    if (!fine_layout_ && worker_group_.size() >= kWorkersIdleInRounds)
      scope_.spawn([this] { gather_patches(); });
  }
  const auto share = [&] { return double(entries_) / double(tiling.n() * tiling.n()); };
  const auto is_too_large = [&] {
    return !judged_ && share() > kMostEntries && (may_go_dense || given_up_ > 0);
  };
  const auto await_strips = [&] {
    changed_.wait([&] { return is_too_large() || made_.size() == holders_.size(); });
    if (is_too_large()) return;
    judged_ = true, changed_.notify();
    changed_.wait([this] { return given_up_ == 0; });
  };
  race({await_strips, [this] { await_failure(); }}).value();
  if (std::ranges::any_of(made_, [](const auto& strip) { return strip.second.misscaled(); }))
    return AttemptFailure{Outcome::scattered, "some rows have their largest entries far from their points"};
  if (is_too_large() && attempt.cross())
    return AttemptFailure{Outcome::incompressible, "the blocks that the model's points give do not compress"};
  if (is_too_large()) {
    return AttemptFailure{Outcome::incompressible,
                          fmt::format("{} {}{:.0f}% of its entries",
                                      given_up_ > 0 ? "by its sketches, the compressed matrix would have"
                                                    : "the compressed matrix has",
                                      made_.size() < holders_.size() ? "over " : "", 100 * share())};
  }
  if (attempt.compressed_bytes() == 0) {
    for (const auto& [strip, made] : made_)
      attempt.set_compressed_bytes(attempt.compressed_bytes() + made.bytes());
  }
  if (const std::string rounds = describe_rounds(made_); !rounds.empty())
    JobLog{job_journal_.job().id(), job_journal_.epoch()}.info("The median strip (and the worst) {}", rounds);
  Index evaluated = 0;
  for (const auto& [strip, made] : made_)
    evaluated += std::clamp<Index>(made.evaluated_entries(), 0, kMaxOrder * kMiB);
  if (evaluated > 0) {
    JobLog{job_journal_.job().id(), job_journal_.epoch()}.info(
        "Cross approximation evaluated {:.1f}% of the entries",
        100 * double(evaluated) / double(tiling.n() * tiling.n()));
  }
  place_fine_copy(tiling);
  hear_late_holders();
  return std::nullopt;
}

// Or each worker that was paused at the roll call would leave a patch with one holder, for the whole epoch.
void Compression::hear_late_holders() {
  for (WorkerId worker = 0; fine_layout_ && worker < worker_group_.size(); ++worker) {
    if (!worker_group_.was_late(worker)) continue;
    scope_.spawn([this, worker] {
      std::ignore = capture([&] {
        worker_group_.await_answer_of(worker);
        const wire::LowRankSurvivingState& held = worker_group_.surviving()[worker].low_rank();
        if (recovered_.is_analysis_of(held)) add_late_holder(*fine_layout_, worker, held);
      });
    });
  }
}

Holders Compression::likely_holders(Index blocks) const {
  std::set<Index> all;
  for (Index strip = 0; strip < blocks; ++strip) all.insert(strip);
  return deal_strips(blocks, all,
                     job_journal_.attempt().single_holders() || services_.settings.twins == 0 ? 1 : 2);
}

// Those that have a strip come first, and then one that has begun it.
Holders Compression::deal_strips(Index blocks, const std::set<Index>& strips, Index copies) const {
  const std::vector<lu::WorkerSlot> worker_slots = worker_slots_for_team(worker_group_, job_journal_.job());
  std::vector<double> shares = shares_of(worker_slots, matrix_.parts());
  if (worker_group_.size() > blocks) shares[worker_group_.self()] *= kCoordinatorsShare;
  favour_the_quick(shares, paces_);
  std::vector<WorkerId> workers(worker_group_.size());
  std::iota(workers.begin(), workers.end(), 0);
  std::vector<Index> dealt(worker_group_.size());
  for (const auto& [strip, gatherer] : recovered_.gatherers)
    dealt[gatherer] += !recovered_.strip_holders.contains(strip);
  const double strips_per_share = double(blocks) / std::reduce(shares.begin(), shares.end());
  const auto has_room = [&](WorkerId worker) {
    return double(dealt[worker]) + kLeastRoom <= shares[worker] * strips_per_share &&
           !worker_group_.is_lost(worker);
  };
  Holders chosen;
  for (const Index strip : strips) {
    if (const auto held = recovered_.strip_holders.find(strip); held != recovered_.strip_holders.end()) {
      chosen.push_back(held->second);
    } else if (const auto begun = recovered_.gatherers.find(strip); begun != recovered_.gatherers.end()) {
      chosen.push_back({begun->second});
    } else if (!main_readers_.empty() && has_room(main_readers_[strip])) {
      chosen.push_back({main_readers_[strip]});
      ++dealt[main_readers_[strip]];
    } else {
      chosen.push_back({std::ranges::min(workers, {}, [&](WorkerId worker) {
        return std::pair(double(dealt[worker] + 1) / shares[worker], worker == worker_group_.self());
      })});
      ++dealt[chosen.back()[0]];
    }
  }
  chosen = lu::deal(worker_slots, std::move(chosen), copies, job_journal_.attempt().factors());
  Holders holders(blocks);
  for (Index i = 0; const Index strip : strips) holders[strip] = std::move(chosen[i++]);
  return holders;
}

wire::MakeStrip Compression::request_for(const Tiling& tiling, Index strip) const {
  wire::MakeStrip request;
  request.set_epoch(job_journal_.epoch());
  request.set_strip(strip);
  if (const pb::Blob* saved = find_saved(checkpoint_.early().strips(), recovered_.origin, strip))
    *request.mutable_saved() = *saved;
  if (job_journal_.attempt().cross()) return request;
  std::set<Index> parts;
  for (const Index row : std::span(tiling.rows).subspan(tiling.starts[strip], tiling.width(strip)))
    parts.insert(matrix_.shape().part_of(row));
  for (const Index part : parts) {
    wire::PlacedParts::Part& placed = *request.mutable_parts()->add_parts();
    *placed.mutable_block() = matrix_.parts()[part].block;
    assign(placed.mutable_readers(), matrix_.parts()[part].readers);
  }
  return request;
}

void Compression::make_strip(const Tiling& tiling, Index strip, WorkerId holder, WorkerId compressor) {
  wire::MakeStrip request = request_for(tiling, strip);
  if (holder != compressor) request.set_twin(compressor);
  request.set_may_give_up(!judged_);
  const Status status = capture([&] {
    for (;; request.set_may_give_up(false)) {
      const wire::MadeStrip made = worker_group_.call<wire::MadeStrip>(holder, request)->message;
      validate(made.gave_up() ? request.may_give_up() : made.ranks_size() == tiling.blocks(),
               "a strip has its tiles");
      validate(is_below(made.entries(), tiling.n() * kWidestTile + 1) &&
                   is_below(made.bytes(), kMaxOrder * kMiB) && is_below(made.fine_bytes(), kMaxOrder * kMiB),
               "a strip is no larger than its rows");
      note(strip, made);
      if (!made.gave_up()) return;
      changed_.wait([&] { return judged_ || given_up_ * kStripsPerDenseOne <= tiling.blocks(); });
    }
  });
  if (status) return;
  std::erase(able_[strip], holder);
  const bool may_pass = is_fault_of_peer(status.error());
  // The loss of its last holder is for the epoch to judge, which may not need the strip any more.
  const bool has_holder = lu::each_has_one_left({able_[strip]}, worker_group_.lost());
  if (!may_pass || (!has_holder && !worker_group_.is_lost(holder))) failure_ = status.error();
  changed_.notify();
  // The request may never have arrived, and then its twin would wait for ever to copy the strip.
  if (failure_ || worker_group_.is_lost(holder)) return;
  for (const WorkerId twin : able_[strip]) {
    if (holder == compressor) scope_.spawn([=, this, &tiling] { make_strip(tiling, strip, twin, twin); });
  }
  // So would anybody else who asks this holder for it, for as long as the holder answers pings.
  sleep_for(kBetweenOrders);
  if (failure_ || worker_group_.is_lost(holder) || able_[strip].empty()) return;
  scope_.spawn([=, this, &tiling, twin = able_[strip][0]] { make_strip(tiling, strip, holder, twin); });
}

// A compressor may be slow, and yet answer pings. Then its twin starts too, and each copies from the other.
void Compression::hedge_late_strips(const Tiling& tiling) {
  const Instant began = now();
  // A twin has the readers of a coded matrix make its runs again.
  const Seconds margin = kLateMargin + time_to_decode(matrix_.shape(), matrix_.shape().rows.largest());
  for (Instant due = Instant::max(); now() < due; sleep_for(kBetweenLooks)) {
    if (made_.size() == holders_.size()) return;
    std::set<WorkerId> all, late;
    for (Index strip = 0; strip < tiling.blocks(); ++strip) {
      if (recovered_.strip_holders.contains(strip)) continue;
      all.insert(holders_[strip][0]);
      if (!made_.contains(strip)) late.insert(holders_[strip][0]);
    }
    for (const auto& [compressors_per_late_one, factor] : kLateCompressors) {
      if (late.size() < all.size() && std::ssize(late) <= ceil_div(std::ssize(all), compressors_per_late_one))
        due = std::min<Instant>(due, began + factor * (now() - began) + margin);
    }
  }
  for (Index strip = 0; strip < tiling.blocks(); ++strip) {
    if (made_.contains(strip) || able_[strip].size() < 2) continue;
    probe("low_rank.hedged_late_strip");
    for (const WorkerId holder : able_[strip])
      scope_.spawn([=, this, &tiling, twin = able_[strip][1]] { make_strip(tiling, strip, holder, twin); });
  }
}

void Compression::note(Index strip, const wire::MadeStrip& made) {
  const auto [known, is_new] = made_.try_emplace(strip, made);
  if (!is_new && !known->second.gave_up()) return;
  if (!is_new) entries_ -= known->second.entries(), --given_up_;
  entries_ += made.entries(), given_up_ += made.gave_up();
  known->second = made;
  // It has the fine tiles.
  const auto maker =
      std::ranges::find(holders_[strip], made.has_maker() ? made.maker() : lu::low_rank::kNobody);
  if (maker != holders_[strip].end()) std::iter_swap(holders_[strip].begin(), maker);
  changed_.notify();
}

Bytes Compression::await_most_strips() {
  changed_.wait([this] {
    const Index left = std::ssize(holders_) - std::ssize(made_) + given_up_;
    return !made_.empty() && left <= std::ssize(holders_) / kStripsPerLastOne;
  });
  Bytes bytes = 0;
  for (const auto& [strip, made] : made_) bytes += made.bytes();
  return bytes * std::ssize(holders_) / std::ssize(made_);
}

void Compression::await_failure() {
  changed_.wait([this] { return failure_.has_value(); });
  throw Failure(*failure_);
}

// Of the strips that are made. Nothing if one has no fine tiles.
std::optional<FineSize> Compression::fine_size() const {
  FineSize size{};
  for (const auto& [strip, made] : made_) {
    if (!(made.fine_tolerance() > 0)) return std::nullopt;
    size.bytes += made.fine_bytes();
    size.tolerance = std::max(size.tolerance, made.fine_tolerance());
  }
  if (!made_.empty()) size.bytes += size.bytes / std::ssize(made_) * Index(holders_.size() - made_.size());
  size.copies = fine_copies(services_.settings, worker_group_, job_journal_.attempt(),
                            std::max(size.bytes, job_journal_.attempt().fine_bytes()));
  return size;
}

// The copy's tolerance is not known before the last strip, so these workers do not hold their patches yet.
void Compression::gather_patches() {
  changed_.wait([this] { return 2 * made_.size() >= holders_.size(); });
  const std::optional<FineSize> size = fine_size();
  if (!size || fine_layout_) return;
  const std::vector<lu::WorkerSlot> worker_slots = worker_slots_for_team(worker_group_, job_journal_.job());
  foreseen_layout_ = lay_out_fine_copy(worker_slots, holders_, *size);
  deal_patches(worker_slots, holders_, size->copies, worker_group_.self(), *foreseen_layout_);
  for (Index patch = 0; patch < foreseen_layout_->patches(); ++patch) {
    wire::GatherPatch request;
    request.set_epoch(job_journal_.epoch());
    *request.mutable_patch() = request_to_fill(job_journal_.epoch(), *foreseen_layout_, patch, holders_);
    for (const WorkerId holder : foreseen_layout_->holders[patch]) {
      const auto is_free = [this, holder] {
        return std::ranges::none_of(std::views::iota(Index(0), std::ssize(holders_)), [&](Index strip) {
          return holders_[strip][0] == holder && !made_.contains(strip);
        });
      };
      if (size->bytes / foreseen_layout_->patches() * kMemoryPerEarlyPatch >
          worker_group_.members()[holder].memory)
        continue;
      scope_.spawn([=, this] {
        changed_.wait(is_free), std::ignore = worker_group_.call<wire::Done>(holder, request);
      });
    }
  }
}

// Whatever fails of this only leaves refinement to the exact passes. Those cannot stand in for the FP64
// rung's copy, so that is made again even if nothing is left of it.
void Compression::place_fine_copy(const Tiling& tiling) {
  const std::vector<lu::WorkerSlot> worker_slots = worker_slots_for_team(worker_group_, job_journal_.job());
  if (!fine_size()) return;
  const FineSize size = *fine_size();
  if (!fine_layout_ && made_.empty()) {
    const pb::Attempt& attempt = job_journal_.attempt();
    if (!scheduler::is_fp64_rung(attempt) || attempt.fine_bytes() == 0) return;
    fine_layout_ = lay_out_fine_copy(worker_slots, likely_holders(tiling.blocks()),
                                     {attempt.fine_bytes(), attempt.fine_tolerance(), size.copies});
  }
  if (!fine_layout_) {
    fine_layout_ = foreseen_layout_ ? *foreseen_layout_ : lay_out_fine_copy(worker_slots, holders_, size);
    fine_layout_->tolerance = size.tolerance;
    fine_layout_->holders.assign(fine_layout_->patches(), {});
    job_journal_.attempt().set_fine_bytes(size.bytes);
    JobLog{job_journal_.job().id(), job_journal_.epoch()}.info(
        "The fine copy takes {:.1f} MB at a tolerance of {:.0e}, in {} x {} patches",
        double(size.bytes) / 1e6, size.tolerance, fine_layout_->row_groups(), fine_layout_->column_groups);
  }
  std::vector<Index> empty;
  std::set<Index> strips;
  for (Index patch = 0; patch < fine_layout_->patches(); ++patch) {
    if (!fine_layout_->holders[patch].empty()) continue;
    empty.push_back(patch);
    std::ranges::copy(fine_layout_->strips_of(patch), std::inserter(strips, strips.end()));
  }
  // The job's rows are not those of a copy that it borrows.
  if (!empty.empty() && job_journal_.attempt().has_borrowed()) return fine_layout_.reset();
  const Holders sources = made_.empty() ? deal_strips(tiling.blocks(), strips, 1) : holders_;
  for (const Index strip : made_.empty() ? strips : std::set<Index>()) {
    probe("low_rank.replaced_lost_patch");
    for (const WorkerId holder : sources[strip]) {
      wire::MakeStrip request = request_for(tiling, strip);
      if (holder != sources[strip][0]) request.set_twin(sources[strip][0]);
      request.set_only_fine(true);
      scope_.spawn([=, this] { std::ignore = worker_group_.call<wire::MadeStrip>(holder, request); });
    }
  }
  for (Index patch = 0; foreseen_layout_ && patch < foreseen_layout_->patches(); ++patch) {
    const std::vector<WorkerId>& gatherers = foreseen_layout_->holders[patch];
    if (std::ranges::none_of(gatherers, [this](WorkerId one) { return worker_group_.is_lost(one); }))
      fine_layout_->holders[patch] = gatherers;
  }
  deal_patches(worker_slots, sources, size.copies, worker_group_.self(), *fine_layout_);
  for (const Index patch : empty) {
    const wire::FillPatch request = request_to_fill(job_journal_.epoch(), *fine_layout_, patch, sources);
    if (made_.empty()) being_replaced_[patch] = std::ssize(fine_layout_->holders[patch]);
    for (const WorkerId holder : fine_layout_->holders[patch])
      scope_.spawn([=, this] {
        changed_.wait([this] { return fills_patches_; });
        const auto filled = worker_group_.call<wire::Done>(holder, request);
        being_replaced_[patch] = filled ? 0 : being_replaced_[patch] - 1;
        changed_.notify();
      });
  }
}

void Compression::fill_patches() { fills_patches_ = true, changed_.notify(); }

void Compression::await_replaced_patches() {
  changed_.wait_for(Seconds(kLongestReplacement * services_.settings.stall_timeout_s), [this] {
    return std::ranges::all_of(being_replaced_, [](const auto& patch) { return patch.second <= 0; });
  });
}

std::vector<std::vector<Index>> Compression::ranks() const {
  std::vector<std::vector<Index>> ranks(holders_.size());
  for (const auto& [strip, made] : made_) ranks[strip].assign(made.ranks().begin(), made.ranks().end());
  return ranks;
}

std::vector<Index> Compression::made_strips() const {
  std::vector<Index> strips;
  for (const auto& [strip, made] : made_) {
    if (!made.gave_up()) strips.push_back(strip);
  }
  return strips;
}

pb::Blob Compression::save_strip(Index strip) {
  wire::SaveStrip request;
  request.set_epoch(job_journal_.epoch());
  request.set_strip(strip);
  Result<With<pb::Blob>> saved = error(Code::unavailable, "nobody has strip {}", strip);
  for (const WorkerId holder : std::vector(holders_[strip])) {
    if (!saved && std::ranges::count(able_[strip], holder) > 0)
      saved = worker_group_.call<pb::Blob>(holder, request);
  }
  return saved->message;
}

bool Compression::survives() const {
  return !holders_.empty() && lu::each_has_one_left(able_, worker_group_.lost());
}

}  // namespace farsolve::job::low_rank
