#include "job/coordinator/epoch/saved_batches.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/validation.hpp"
#include "job/coordinator/epoch/helpers.hpp"

namespace farsolve::job {
namespace {

using numeric::Findings;

// Of the budget for lost work. The same fault may take tiles too.
constexpr double kMostUnsaved = 0.05;
constexpr Bytes kMostJoined = 4 * store::kBlobBlockSize;
// For workers that are silent to be listed as down. After that, solving again is the surer way to an end.
constexpr double kTimeoutsForReading = 10;
constexpr Seconds kBetweenReads{1};

std::string bucket_of(const std::string& job_id) { return bucket_name("batch", job_id); }

}  // namespace

Findings worst_of(const Findings& one, const Findings& other) {
  Findings worst = one.forward_error_estimate > other.forward_error_estimate ? one : other;
  for (const auto error : {&Findings::backward_error, &Findings::componentwise_error})
    worst.*error = std::max(one.*error, other.*error);
  if (worst.warning.empty()) worst.warning = one.warning + other.warning;
  worst.refinement_steps = std::max(one.refinement_steps, other.refinement_steps);
  worst.digits_needed = std::max(one.digits_needed, other.digits_needed);
  if (one.scales == other.scales)
    worst.digit_limits.held = std::max(one.digit_limits.held, other.digit_limits.held);
  worst.passes = one.passes + other.passes;
  return worst;
}

Digest subject_of_saved_work(const pb::Job& job) {
  return sha256(
      fmt::format("{} {} {}", job.id(), to_hex(job.input_digest()), job.attempts().rbegin()->factors()));
}

Result<Buffer> read_saved_work(const Services& services, const pb::Blob& blob, Instant began) {
  const Instant give_up_at = began + Seconds(kTimeoutsForReading * services.settings.failure_timeout_s);
  for (;; sleep_for(kBetweenReads)) {
    auto bytes = services.store.get_blob(blob);
    if (bytes || bytes.error().code != Code::unavailable || now() > give_up_at) return bytes;
  }
}

SavedBatches::SavedBatches(const Services& services, const pb::Job& job)
    : services_(services),
      job_id_(job.id()),
      subject_(subject_of_saved_work(job)),
      n_(job.n()),
      count_(job.rhs_count()),
      entry_bytes_(entry_bytes(job.dtype())),
      has_helpers_(job.attempts().rbegin()->method() == pb::LOW_RANK &&
                   Helpers::are_expected(services.settings, job)) {}

std::vector<SavedBatches::Solved> SavedBatches::restore(const pb::Progress& progress,
                                                        const Columns& columns) {
  std::vector<Solved> restored;
  (has_helpers_ ? in_doubt_ : lost_work_) = Seconds(progress.unsaved_refinement_s());
  behind_ = progress.solved_rhs_count();
  const Instant began = now();
  const auto named = progress.saved_batches();  // the record changes meanwhile
  for (const pb::SavedBatch& saved : named) {
    const auto bytes = read(saved, began);
    const auto batch = bytes ? put_back(saved, bytes.value(), columns) : std::nullopt;
    probe(batch ? "solve.restored_batch" : "solve.saved_batch_was_lost");
    if (batch) {
      restored.push_back(*batch);
      saved_.push_back(saved);
      behind_ -= batch->rhs_range.count;
    } else {
      lost_work_ += Seconds(saved.work_s());
    }
  }
  return restored;
}

Result<Buffer> SavedBatches::read(const pb::SavedBatch& saved, Instant began) {
  pb::Blob blob;
  blob.set_bucket(bucket_of(job_id_));
  blob.set_size(saved.size());
  *blob.mutable_digests() = saved.digests();
  return read_saved_work(services_, blob, began);
}

// The checksum shows that this is the x that passed the gate, and that the gate saw these columns of b.
std::optional<SavedBatches::Solved> SavedBatches::put_back(const pb::SavedBatch& saved, const Buffer& bytes,
                                                           const Columns& columns) const {
  const RhsRange rhs_range{saved.first(), saved.count()};
  if (!is_below(rhs_range.first, count_) || rhs_range.count < 1 ||
      rhs_range.count > count_ - rhs_range.first || bytes.size() < size_of(rhs_range))
    return std::nullopt;
  const std::string_view trailer = bytes.view().substr(size_of(rhs_range));
  With<wire::RefinedBatch> message;
  if (!trailer.starts_with(subject_) || !parse_bounded(trailer.substr(subject_.size()), message.message))
    return std::nullopt;
  const RefinedBatch batch = decode(message);

  const Bytes width = rhs_range.count * entry_bytes_;
  std::uint64_t change = 0;
  offload(Lane::io, [&] {
    const Buffer b = columns.rows(rhs_range);
    for (Index row = 0; row < n_; ++row) {
      const Index place = (row * count_ + rhs_range.first) * entry_bytes_ / kNumberBytes;
      change += additive_checksum(bytes.slice(row * width, width).as<const double>(), place) -
                additive_checksum(b.slice(row * width, width).as<const double>(), place);
    }
    if (change == batch.checksum_change) columns.set_rows(rhs_range, bytes);
  });
  if (change != batch.checksum_change) return std::nullopt;
  return Solved{rhs_range, batch.findings, change};
}

void SavedBatches::add(RhsRange rhs_range, const RefinedBatch& batch) {
  const Seconds lap = clock_.end_lap(far_behind()),
                repeated = behind_ > 0 ? std::min(lap, in_doubt_) : Seconds();
  lost_work_ += repeated, in_doubt_ -= repeated, behind_ -= rhs_range.count;
  unsaved_[rhs_range.first] = {rhs_range, batch.findings, batch.checksum_change, lap};
}

Seconds SavedBatches::unsaved_work() const {
  Seconds work{};
  for (const auto& [first, batch] : unsaved_) work += batch.work;
  return work;
}

Seconds SavedBatches::interval() const { return Seconds(kMostUnsaved * services_.settings.max_lost_work_s); }

bool SavedBatches::is_far_behind() const { return unsaved_work() >= far_behind(); }

void SavedBatches::save_if_due(const Columns& columns, bool work_goes_on) {
  if (const auto turn = saving_.acquire(); unsaved_work() < interval() || now() < next_try_) return;
  std::ignore = save_all(columns);
  if (!work_goes_on) clock_.resume();
}

Status SavedBatches::save_all(const Columns& columns) {
  const auto turn = saving_.acquire();
  while (!unsaved_.empty()) {
    Solved joined = unsaved_.begin()->second;
    while (size_of(joined.rhs_range) < kMostJoined && unsaved_.contains(joined.rhs_range.end())) {
      const Solved& next = unsaved_.at(joined.rhs_range.end());
      joined.rhs_range.count += next.rhs_range.count;
      joined.findings = worst_of(joined.findings, next.findings);
      joined.checksum_change += next.checksum_change;
      joined.work += next.work;
    }
    if (const Status saved = save(joined, columns); !saved) {
      probe("solve.batch_was_not_saved");
      JobLog{job_id_}.warn("Solved right-hand sides were not saved: {}", saved.error().message);
      next_try_ = now() + interval();
      return saved;
    }
    unsaved_.erase(unsaved_.lower_bound(joined.rhs_range.first),
                   unsaved_.lower_bound(joined.rhs_range.end()));
  }
  return {};
}

Status SavedBatches::save(const Solved& batch, const Columns& columns) {
  const Instant began = now();
  const std::string trailer =
      subject_ + encode(RefinedBatch{batch.findings, {}, batch.checksum_change}).message.SerializeAsString();
  Buffer bytes;
  offload(Lane::io, [&] {
    bytes = concatenate(std::array{columns.rows(batch.rhs_range), Buffer::copy_of(trailer)});
  });
  pb::Blob blob;
  const Status stored = services_.store.for_whole_cluster([&] {
    blob = services_.store.put_blob(bucket_of(job_id_), bytes, nullptr, store::Precedence::yields).value();
  });
  if (!stored) return stored;
  probe("solve.saved_batch");
  pb::SavedBatch& saved = saved_.emplace_back();
  saved.set_first(batch.rhs_range.first);
  saved.set_count(batch.rhs_range.count);
  saved.set_size(blob.size());
  *saved.mutable_digests() = blob.digests();
  saved.set_work_s(float(Seconds(batch.work + (now() - began)).count()));  // saving it is repeated too
  return {};
}

void SavedBatches::add_to(pb::Progress& progress) const {
  progress.mutable_saved_batches()->Assign(saved_.begin(), saved_.end());
  const Seconds of_own = unsaved_.contains(own_) ? unsaved_.at(own_).work : Seconds();
  progress.set_unsaved_refinement_s((unsaved_work() - of_own).count());
}

}  // namespace farsolve::job
