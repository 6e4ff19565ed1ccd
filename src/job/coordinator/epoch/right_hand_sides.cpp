#include "job/coordinator/epoch/right_hand_sides.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/validation.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "job/protocol/saved_iterates.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "job/worker/dense/factors.hpp"

namespace farsolve::job {
namespace {

using numeric::Findings;
using numeric::Verdict;

constexpr Index kBlocksAtOnce = 4;
// Side by side, all the later batches take about so many times as long as the first.
constexpr double kBatchTimesForHelpers = 2;
constexpr Index kNumbersPerBlock = store::kBlobBlockSize / kNumberBytes;

}  // namespace

RightHandSides::RightHandSides(const Services& services, const pb::Job& job)
    : services_(services),
      factors_(job.attempts().rbegin()->factors()),
      count_(job.rhs_count()),
      saved_(services, job),
      b_(job.rhs()) {
  const Bytes column_size = job.n() * entry_bytes(job.dtype());
  const Bytes stored = job.rhs().size(), size = stored - (job.has_scales() ? column_size : 0);
  validate(count_ > 0 && columns_per_rhs(job) > 0 && size % count_ == 0 && size / count_ == column_size &&
               job.rhs().digests_size() == ceil_div(stored, store::kBlobBlockSize),
           "b has the job's shape");
  is_solved_.resize(count_);
  const bool spills = rhs_spill(size, services.directory.self().memory) > 0;
  if (spills) probe("solve.spilled_right_hand_sides");
  columns_ = {spills ? spill(size, services) : Buffer::allocate(size), job};
  is_loaded_.resize(columns_.blocks());
  if (!job.progress().saved_batches().empty()) load();
  for (const SavedBatches::Solved& batch : saved_.restore(job.progress(), columns_))
    count_as_solved(batch.rhs_range, batch.findings, batch.checksum_change);
}

void RightHandSides::load() {
  for_each_index(std::ssize(is_loaded_), kBlocksAtOnce, [&](Index i) {
    if (is_loaded_[i]) return;
    const Buffer whole =
        Buffer::allocate(std::min(store::kBlobBlockSize, b_.size() - i * store::kBlobBlockSize));
    services_.store.read_blob(b_, i, whole).value();
    const Buffer read = whole.slice(0, columns_.size_of_block(i));
    std::uint64_t sum = 0;
    offload(Lane::io, [&] {
      sum = additive_checksum(read.as<const double>(), i * kNumbersPerBlock);
      columns_.set_block(i, read);
    });
    checksum_ += sum, is_loaded_[i] = true;
    loaded_.notify();
  }).value();
}

void RightHandSides::await_load() {
  loaded_.wait([this] { return std::ranges::count(is_loaded_, false) == 0; });
}

void RightHandSides::add_to(pb::Progress& progress) const {
  const Seconds rest = time_per_rhs_ * (count_ - solved_);
  progress.set_solved_rhs_count(solved_);
  saved_.add_to(progress);
  progress.set_estimated_remaining_s(progress.estimated_remaining_s() + rest.count());
}

template <numeric::Entry E>
Findings RightHandSides::solve(numeric::RemoteSystem<E> system, const pb::Job& job, ReplyCache& reply_cache,
                               Helpers* helpers) {
  stored_.reset();
  saved_.clock().resume();
  side_by_side([&] { load(); }, [&] { refine_all(system, job, reply_cache, helpers); });
  if (findings_.verdict != Verdict::solved) {
    check_each_block([](Index, const Buffer&) { return true; });  // or damage could fail the job
  } else if (helpers && helpers->keep_batches()) {
    store_through(*helpers, job);
  }
  return findings_;
}

// Later batches rest on what the first has shown of the matrix.
template <numeric::Entry E>
void RightHandSides::refine_all(numeric::RemoteSystem<E> system, const pb::Job& job, ReplyCache& reply_cache,
                                Helpers* helpers) {
  const Index width = helpers ? std::min(helpers->best_width(),
                                         services_.refinement_memory.most_rhs(job, *job.attempts().rbegin()))
                              : count_;
  for (bool asked_helpers = false; solved_ < count_ && findings_.verdict == Verdict::solved;) {
    if (solved_ > 0) probe("solve.later_batch"), system.certificate = findings_.certificate();
    // Or each helper would make one of its own.
    if (system.certificate && !system.certificate->serves(entry_errors_of(job), system.scaling))
      system.certificate.reset();
    if (count_ - solved_ > width && !std::exchange(asked_helpers, true)) {
      refine_on(*helpers, width, system, job, reply_cache);
    } else {
      refine_next(system, job, count_, reply_cache, helpers);
    }
    // After the last, the result is stored.
    if (solved_ < count_ && findings_.verdict == Verdict::solved) saved_.save_if_due(columns_);
  }
}

// Cut at the multiples of `width`, so that every coordinator has the same batches.
std::deque<RhsRange> RightHandSides::unsolved(Index width) const {
  std::deque<RhsRange> batches;
  for (Index load = 0; load < count_; ++load) {
    if (is_solved_[load]) continue;
    if (batches.empty() || batches.back().end() < load || load % width == 0) batches.push_back({load});
    ++batches.back().count;
  }
  return batches;
}

template <numeric::Entry E>
void RightHandSides::refine_next(numeric::RemoteSystem<E> system, const pb::Job& job, Index most,
                                 ReplyCache& reply_cache, Helpers* helpers,
                                 const std::function<void()>& has_room) {
  const Instant began = now();
  RhsRange rhs_range = unsolved(count_).front();
  const auto grant = services_.refinement_memory.acquire(job, *job.attempts().rbegin(), rhs_range.count,
                                                         system.certificate.has_value());
  if (has_room) has_room();
  saved_.clock().resume(), saved_.set_own(rhs_range.first);
  reply_cache.begin_batch(rhs_range.first, [this] { return saved_.save_all(columns_); });
  // A later epoch has the same width and start, so that it asks the same questions.
  const Index fitting = std::min(most, grant.rhs_count);
  const Buffer width =
      reply_cache.recall("width", {}, [&] { return Buffer::copy_of(std::to_string(fitting)); });
  rhs_range.count = std::min<Index>(fitting, std::stoll(std::string(width.view())));
  const auto fetch = [&] {
    const Buffer kept = helpers ? helpers->earlier_iterates(rhs_range) : Buffer();
    return kept.empty() ? saved_iterates(services_, job, factors_, rhs_range) : kept;
  };
  start_from(system, job, rhs_range, reply_cache.recall("start", {}, fetch));
  if (helpers) helpers->use_backup(system, rhs_range);
  if (!reply_cache.is_saved()) save_iterates(system, services_, job, factors_, rhs_range);
  services_.refinement_memory.keep_within(grant, columns_per_rhs(job), system);
  take(rhs_range, refine_batch(system, job, rhs_range, columns_of(rhs_range, {0, job.n()})));
  reply_cache.end_stage();
  time_per_rhs_ = (now() - began) / rhs_range.count;
}

// Without a certificate, the coordinator makes one with the first right-hand side, while the helpers begin.
template <numeric::Entry E>
void RightHandSides::refine_on(Helpers& helpers, Index width, const numeric::RemoteSystem<E>& system,
                               const pb::Job& job, ReplyCache& reply_cache) {
  std::deque<RhsRange> batches = unsolved(width);
  if (!system.certificate && (++batches.front().first, --batches.front().count) == 0) batches.pop_front();
  if (!helpers.are_worth_asking(batches)) return;
  // Helpers hold their memory while they wait, and another job's may be on this worker.
  bool may_begin = system.certificate.has_value(), is_taken = false;
  // The last batches come within moments of each other, and then all of x is stored.
  std::optional<Instant> put_off_until;
  Signal changed;
  const auto refine_first = [&] {
    if (!system.certificate) {
      const auto joined = helpers.join_in();
      refine_next(system, job, 1, reply_cache, &helpers, [&] { may_begin = true, changed.notify(); });
    }
    time_per_rhs_ *= std::min(1.0, kBatchTimesForHelpers * double(solved_) / double(count_ - solved_ + 1));
    findings_.verdict == Verdict::solved
        ? helpers.certify(system.certificate.value_or(findings_.certificate()))
        : changed.notify();
  };
  const auto refine_others = [&] {
    changed.wait([&] { return may_begin; });
    helpers.refine(
        batches,
        [&](RhsRange rhs_range) {
          return columns_of(rhs_range, {0, job.n()});
        },
        [&](RhsRange rhs_range, const RefinedBatch& batch, bool are_all_dealt) {
          if (are_all_dealt && !put_off_until) put_off_until = now() + saved_.interval();
          const bool goes_on = take(rhs_range, batch);
          is_taken = true, changed.notify();
          if (goes_on && solved_ < count_ && saved_.is_far_behind() && now() >= put_off_until)
            saved_.save_if_due(columns_, true);
          return goes_on;
        });
  };
  const auto save_behind = [&] {
    for (;;) {
      changed.wait([&] { return is_taken && solved_ < count_; });
      if (now() < put_off_until) sleep_for(*put_off_until - now());
      is_taken = false;
      saved_.save_if_due(columns_, true);
    }
  };
  race({[&] { side_by_side(refine_first, refine_others); }, save_behind,
        [&] { changed.wait([this] { return findings_.verdict != Verdict::solved; }); }})
      .value();
}

void RightHandSides::store_through(Helpers& helpers, const pb::Job& job) {
  std::optional<pb::Blob> blob;
  std::vector<Digest> digests;
  RunningDigest whole;
  side_by_side(
      [&] { blob = helpers.store([&](RhsRange range, RowSpan rows) { return columns_of(range, rows); }); },
      [&] {
        check_each_block([&](Index, const Buffer& copy) {
          return whole.add(copy.view()), digests.push_back(sha256(copy.view())), true;
        });
      });
  if (!blob || !std::ranges::equal(blob->digests(), digests)) return probe("solve.workers_did_not_store_x");
  probe("solve.workers_stored_x");
  JobLog{job.id(), job.epoch()}.info("Other workers have stored x, in {} blocks", digests.size());
  stored_ = blob, digest_ = whole.finish();
}

Buffer RightHandSides::columns_of(RhsRange rhs_range, RowSpan rows) {
  await_load();
  Buffer b;
  offload(Lane::io, [&] { b = columns_.columns(rhs_range, rows); });
  return b;
}

// Returns whether all have been solved so far.
bool RightHandSides::take(RhsRange rhs_range, const RefinedBatch& batch) {
  await_load();
  if (findings_.verdict != Verdict::solved) return false;
  if (batch.findings.verdict != Verdict::solved) return findings_ = batch.findings, false;
  {
    const Shield shield;  // or a fault could leave x where the next epoch looks for b
    offload(Lane::io, [&] { columns_.set_columns(rhs_range, batch.x); });
    count_as_solved(rhs_range, batch.findings, batch.checksum_change);
    saved_.add(rhs_range, batch);
  }
  return findings_.verdict == Verdict::solved;
}

void RightHandSides::count_as_solved(RhsRange rhs_range, const Findings& findings,
                                     std::uint64_t checksum_change) {
  checksum_ += checksum_change;
  std::fill_n(is_solved_.begin() + rhs_range.first, rhs_range.count, true);
  solved_ += rhs_range.count;
  if (findings_.verdict == Verdict::solved) findings_ = worst_of(findings_, findings);
}

const Columns& RightHandSides::x() const {
  require(solved_ == count_, "only a whole x is given out");
  return columns_;
}

Digest RightHandSides::confirm(const pb::Blob& stored) {
  if (stored_ && std::ranges::equal(stored.digests(), stored_->digests())) return digest_;
  RunningDigest digest;
  check_each_block([&](Index i, const Buffer& copy) {
    digest.add(copy.view());
    return sha256(copy.view()) == stored.digests(int(i));
  });
  return digest.finish();
}

// A block at a time, since a long call on the disk counts as a hang.
void RightHandSides::check_each_block(const std::function<bool(Index, const Buffer&)>& accept) {
  std::uint64_t sum = 0;
  bool accepted = true;
  for (Index i = 0; i < columns_.blocks(); ++i) {
    offload(Lane::io, [&] {
      const Buffer copy = columns_.block(i);
      sum += additive_checksum(copy.as<const double>(), i * kNumbersPerBlock);
      accepted &= accept(i, copy);
    });
  }
  if (accepted && sum == checksum_) return;
  probe("solve.right_hand_sides_damaged");
  damaged_ = true;
  throw Failure(error(Code::corrupt, "the coordinator's copy of b or x was damaged"));
}

template Findings RightHandSides::solve(numeric::RemoteSystem<double>, const pb::Job&, ReplyCache&, Helpers*);
template Findings RightHandSides::solve(numeric::RemoteSystem<numeric::Complex>, const pb::Job&, ReplyCache&,
                                        Helpers*);

}  // namespace farsolve::job
