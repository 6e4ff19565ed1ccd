#include "control/matrices/matrix.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "core/api/job_id.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::control {
namespace {

// Each costs a write, and when disks fill evenly every worker comes.
constexpr Index kMostErasersListed = 8;

bool is_waiting_for_it(const pb::MatrixUse& use, const Settings& settings, double time_s) {
  return use.phase() == pb::MatrixUse::ACTIVE || (use.phase() == pb::MatrixUse::UNACKNOWLEDGED &&
                                                  time_s - use.awaited_since_s() <= settings.upload_expiry_s);
}

double without_outage(double time_s, std::optional<double> served_at_s) {
  return served_at_s ? std::min(time_s, *served_at_s + kLeastOutageS) : time_s;
}

Index workers_to_spare(pb::Durability durability, Index minority) {
  if (durability == pb::PARITY) return std::clamp<Index>(minority, 1, kMostErasersListed);
  return durability == pb::TWO_SITES ? 1 : 0;
}

}  // namespace

std::string model_id(const std::string& owner, const pb::Blob& file) {
  return scoped_id(owner,
                   "+" + to_hex(sha256(fmt::format("{} {}", file.size(), fmt::join(file.digests(), "")))));
}

bool is_model_id(const std::string& id) { return own_id(id).starts_with('+'); }

std::string name_of_entries(const pb::StoredMatrix& matrix) {
  if (!matrix.has_computed()) return matrix.bucket();
  return fmt::format("{} {} {:a}", matrix.bucket(), matrix.computed().program_size(),
                     matrix.computed().parameter());
}

bool still_holds(double until_s, std::optional<double> served_at_s, double time_s) {
  return until_s > without_outage(time_s, served_at_s);
}

Tenure tenure_of(const Matrix& matrix, const Settings& settings, double time_s) {
  const bool whole = matrix.record && matrix.record->state() == pb::Matrix::WHOLE;
  Tenure tenure{.unreadable = whole && matrix.record->unreadable()};
  bool is_cached = false;
  for (const auto& [job, use] : matrix.uses) {
    const double until_s = use.since_s() + (use.caches() ? settings.cache_retention_s : use.pinned_for_s());
    const bool in_time = until_s > use.since_s() && still_holds(until_s, matrix.served_at_s, time_s);
    const bool waits = is_waiting_for_it(use, settings, without_outage(time_s, matrix.served_at_s));
    const bool pins = use.pinned_for_s() > 0 && (in_time || waits);
    const bool will_ask_again = use.phase() == pb::MatrixUse::WITHOUT_ROOM;

    Retention asked =
        will_ask_again || (whole && (in_time || use.held())) ? Retention::cache : Retention::drop;
    if (!will_ask_again && (waits || pins || use.phase() == pb::MatrixUse::UNRECORDED))
      asked = use.needs() == pb::PARITY ? Retention::keep : Retention::keep_copies;
    tenure.retention = std::min(tenure.retention, asked);
    if (!whole) continue;
    is_cached |= asked == Retention::cache && !will_ask_again;
    tenure.stored |= waits || in_time || use.held() || will_ask_again;
    tenure.pinned |= pins && !will_ask_again;
    if (in_time) tenure.kept_until_s = std::max(tenure.kept_until_s.value_or(until_s), until_s);
  }
  if (is_cached && tenure.retention == Retention::keep_copies) tenure.retention = Retention::held_cache;
  require(!tenure.stored || tenure.retention != Retention::drop, "a matrix that is shown as stored is kept");
  require(!tenure.pinned || tenure.is_held(), "a pinned matrix cannot be evicted");
  return tenure;
}

Matrix in_upload(Matrix matrix, std::uint64_t upload) {
  if (!matrix.record) return matrix;
  const bool is_on_record = upload_of(matrix.record->stored()) == upload;
  std::erase_if(matrix.uses, [&](const auto& use) {
    return use.second.has_upload() ? use.second.upload() != upload : !is_on_record;
  });
  if (is_on_record) return matrix;
  pb::Matrix other;
  other.set_id(matrix.record->id());
  other.mutable_stored()->set_bucket(bucket_name("matrix", other.id(), upload));
  other.set_state(matrix.evicted_patches.contains(upload) ? pb::Matrix::EVICTED : pb::Matrix::WHOLE);
  other.set_unreadable(matrix.unreadable_patches.contains(upload));
  matrix.record = other;
  return matrix;
}

Matrix in_recorded_upload(const Matrix& matrix) {
  return matrix.record ? in_upload(matrix, upload_of(matrix.record->stored())) : matrix;
}

std::set<std::uint64_t> uploads_of(const Matrix& matrix) {
  std::set<std::uint64_t> uploads{matrix.record ? upload_of(matrix.record->stored()) : 0};
  for (const auto& [job, use] : matrix.uses) {
    if (matrix.record && use.has_upload()) uploads.insert(use.upload());
  }
  return uploads;
}

std::uint64_t upload_of(const pb::StoredMatrix& matrix) {
  return parse_bucket_name(matrix.bucket()).value_or(BucketName()).upload;
}

Matrix with_patches(Matrix root, std::span<const std::uint64_t> patches) {
  if (patches.empty()) return root;
  std::erase_if(root.uses, [&](const auto& use) {
    std::size_t listed = 0;  // both are in the order of their chain
    for (const std::uint64_t patch : use.second.patches())
      listed += listed < patches.size() && patch == patches[listed];
    return listed < patches.size();
  });
  // A patch lies on one upload.
  if (!root.uses.empty() && root.uses.begin()->second.has_upload()) {
    const std::uint64_t upload = root.uses.begin()->second.upload();
    root = in_upload(std::move(root), upload);
  }
  const auto is_evicted = [&](std::uint64_t patch) { return root.evicted_patches.contains(patch); };
  if (root.record && std::ranges::any_of(patches, is_evicted)) root.record->set_state(pb::Matrix::EVICTED);
  const auto is_unreadable = [&](std::uint64_t patch) { return root.unreadable_patches.contains(patch); };
  if (root.record && std::ranges::any_of(patches, is_unreadable)) root.record->set_unreadable(true);
  return root;
}

double time_for_expiry_s() { return this_runtime().confirmed_time_s(); }

pb::Matrix with_loss_in_doubt(pb::Matrix record) {
  record.set_state(pb::Matrix::WHOLE), record.set_unreadable(true);
  record.set_durability(pb::ONE_COPY), record.clear_erased_by();
  record.set_home_copies_erased(true);
  return record;
}

std::optional<pb::Matrix> after_erasure(pb::Matrix record, const std::string& worker, Portion portion,
                                        Index minority) {
  if (record.state() != pb::Matrix::WHOLE) return record;
  const Index spared = workers_to_spare(record.durability(), minority);
  if (std::ranges::count(record.erased_by(), worker) == 0) record.add_erased_by(worker);
  if (portion == Portion::everything) record.set_home_copies_erased(true);
  if (record.erased_by_size() <= spared) return record;

  record.set_durability(pb::ONE_COPY);
  record.clear_erased_by();
  if (!record.home_copies_erased()) return record;
  if (portion == Portion::spares) return std::nullopt;
  record.set_state(pb::Matrix::EVICTED);
  return record;
}

}  // namespace farsolve::control
