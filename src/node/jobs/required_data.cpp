#include "node/jobs/required_data.hpp"

#include <limits>

#include "control/jobs/flushed_rows.hpp"
#include "control/jobs/matrix_use.hpp"
#include "control/jobs/provisional.hpp"
#include "control/jobs/retention.hpp"
#include "core/api/parts.hpp"
#include "matrix/manifest/stored_parts.hpp"
#include "node/jobs/job_cache.hpp"
#include "node/jobs/records.hpp"
#include "node/jobs/shape.hpp"
#include "node/jobs/tombstones.hpp"
#include "store/repair/stripe_census.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kTableTimeout{3};  // for each page, since the table grows for ever

pb::StoreRequired blocks_of(const std::string& bucket, Index first, Index count) {
  pb::StoreRequired required;
  required.set_bucket(bucket);
  required.set_first(first);
  required.set_count(count);
  return required;
}

pb::StoreRequired blocks_of(const pb::Blob& blob) {
  pb::StoreRequired required = blocks_of(blob.bucket(), 0, blob.digests_size());
  *required.mutable_digests() = blob.digests();
  return required;
}

std::vector<pb::StoreRequired> matrix_of(const pb::Job& job) {
  const pb::StoredMatrix& matrix = job.matrix();
  if (matrix.has_computed()) return {blocks_of(matrix.computed().file())};
  const auto count = capture([&] { return matrix::StoredLayout(matrix, root_order(job)).count(); });
  pb::StoreRequired parts = blocks_of(matrix.bucket(), 0, count ? count.value() : 0);
  *parts.mutable_manifest() = matrix.manifest();
  std::vector<pb::StoreRequired> required{parts, blocks_of(matrix.manifest())};
  for (const pb::MatrixPatch& patch : matrix.patched().patches()) {
    if (const auto cut = capture([&] { return parts_of(patch, matrix.dtype()); }))
      required.push_back(blocks_of(patch_bucket(matrix, patch.number()), 0, cut->count() + 1));
  }
  return required;
}

// Zero if it leaves no cache. A held matrix becomes one when its pin lapses.
double cached_until_s(const pb::Job& job, const Settings& settings) {
  if (!control::has_ended(job.state()) || !control::is_acknowledged(job) || !check_shape(shape_of(job)))
    return 0;
  const pb::MatrixUse use = control::use_of(job).value_or(pb::MatrixUse());
  if (use.held()) return std::numeric_limits<double>::infinity();
  return use.caches() ? use.since_s() + settings.cache_retention_s : 0;
}

std::vector<pb::StoreRequired> cache_of(const pb::Job& job) {
  std::vector<pb::StoreRequired> required = matrix_of(job);
  for (pb::StoreRequired& blocks : required) blocks = blocks_of(blocks.bucket(), 0, 0);
  return required;
}

std::vector<pb::StoreRequired> flushed_to(const pb::Job& job) {
  std::vector<pb::StoreRequired> required;
  for (const pb::Upload& upload : job.uploads()) {
    if (upload.rereadable()) continue;
    const MatrixParts parts{upload.n(), upload.dtype()};
    if (!check_shape({parts.n, 1, parts.dtype})) continue;
    const std::string name = store::upload_name(job.id(), parts, upload.number());
    if (job.sent_in_pieces()) required.emplace_back().set_bucket(std::string(store::kStripesOf) + name);
    if (!control::keeps_flushed_rows(job, upload.number())) continue;
    required.emplace_back().set_bucket(
        fmt::format("{}{}/{}", store::kPartsOf, name, bucket_name("matrix", job.id(), upload.number())));
  }
  return required;
}

std::vector<pb::StoreRequired> required_by(const pb::Job& job) {
  if (const auto tombstone = tombstone_on_file(job))
    return {blocks_of(tombstone->bucket, tombstone->index, 0)};
  if (job.input_digest().empty() || job.state() == pb::DELETED) return {};
  std::vector<pb::StoreRequired> required;
  if (const auto record = record_on_file(job)) {
    required.push_back(blocks_of(record->bucket, record->index, 1));
    required.back().set_also_index(kSharesIndex);
  }
  if (job.state() == pb::SOLVED && !job.result().digests().empty())
    required.push_back(blocks_of(job.result()));
  if (control::keeps_rhs_with_result(job) && control::is_acknowledged(job))
    required.push_back(blocks_of(job.rhs()));
  if (control::has_ended(job.state()) || job.has_provisional()) return required;
  std::ranges::move(matrix_of(job), std::back_inserter(required));
  if (!job.rhs().digests().empty()) required.push_back(blocks_of(job.rhs()));
  return required;
}

}  // namespace

RequiredData::RequiredData(control::JobTable& table, const control::Membership& members, store::Store& store,
                           const Settings& settings)
    : table_(table), members_(members), store_(store), settings_(settings) {}

store::Protection RequiredData::protection(Reading reading, Caches caches) {
  const auto give_up = [this] {
    sleep_for(kTableTimeout);
    while (now() < page_read_at_ + kTableTimeout) sleep_for(page_read_at_ + kTableTimeout - now());
    throw Failure(error(Code::unavailable, "the job table does not answer"));
  };
  const auto read = [&] {
    do read_changes(reading);
    while (generation_ != members_.generation());
    forget_lapsed_pins();
  };
  if (!race({read, give_up})) return {.wanted_tolerance = store_.wanted_tolerance()};
  store::Protection protection = store_.protection(
      all_blocks(caches), reading == Reading::fresh ? store::RollCall::call : store::RollCall::skip);
  protection.unacknowledged_jobs = std::ssize(provisional_);
  std::erase_if(answered_, [](const auto& job) { return job.second <= control::time_for_expiry_s(); });
  if (caches == Caches::counted) protection.unacknowledged_jobs += std::ssize(answered_);
  return protection;
}

// The store answers only with sums, so the buckets are found by halving.
std::set<std::string> RequiredData::jobs_with_gaps(std::size_t most) {
  const std::vector<pb::StoreRequired> all = all_blocks(Caches::left_out);
  std::set<std::string> buckets, ids;
  for (std::vector<std::span<const pb::StoreRequired>> left{all}; !left.empty() && buckets.size() < most;) {
    const auto some = left.back();
    left.pop_back();
    if (some.empty() || store_.protection({some.begin(), some.end()}, store::RollCall::skip).unreadable == 0)
      continue;
    if (some.size() == 1) {
      buckets.insert(some.front().bucket());
    } else {
      left.insert(left.end(), {some.subspan(some.size() / 2), some.first(some.size() / 2)});
    }
  }
  const auto look_at = [&](const std::string& id, const std::vector<pb::StoreRequired>& blocks) {
    const auto has_gaps = [&](const pb::StoreRequired& one) { return buckets.contains(one.bucket()); };
    if (ids.size() < most && std::ranges::any_of(blocks, has_gaps)) ids.insert(id);
  };
  for (const auto& [id, of_job] : by_job_) look_at(id, of_job);
  for (const auto& [id, pin] : pins_) look_at(id, pin.blocks);
  return ids;
}

std::vector<std::string> RequiredData::jobs(bool (*is_wanted)(const std::string&)) const {
  std::vector<std::string> ids;
  for (const auto& [id, of_job] : by_job_) {
    if (of_job.front().count() > 0 && is_wanted(id)) ids.push_back(id);
  }
  return ids;
}

std::vector<pb::StoreRequired> RequiredData::all_blocks(Caches caches) {
  std::map<std::string_view, const pb::StoreRequired*> by_bucket;  // jobs share matrices
  for (const auto& [id, of_job] : by_job_) {
    for (const pb::StoreRequired& required : of_job) by_bucket[required.bucket()] = &required;
  }
  std::erase_if(caches_, [](const auto& one) { return one.second.until_s <= control::time_for_expiry_s(); });
  for (const auto& [id, pin] : pins_) {
    for (const pb::StoreRequired& required : pin.blocks) by_bucket[required.bucket()] = &required;
  }
  if (caches == Caches::counted) {
    for (const auto& [id, cache] : caches_) {
      for (const pb::StoreRequired& required : cache.blocks)
        by_bucket.try_emplace(required.bucket(), &required);
    }
  }
  std::vector<pb::StoreRequired> all;
  for (const auto& [bucket, required] : by_bucket) all.push_back(*required);
  return all;
}

void RequiredData::forget_lapsed_pins() {
  std::optional<double> served_at_s;
  const auto has_lapsed = [&](const auto& pin) {
    return !control::still_holds(pin.second.until_s, served_at_s, control::time_for_expiry_s());
  };
  if (std::ranges::none_of(pins_, has_lapsed)) return;
  served_at_s = table_.matrices().served_at();
  std::erase_if(pins_, has_lapsed);
}

void RequiredData::read_changes(Reading reading) {
  const auto turn = one_reader_.acquire();
  members_.quorum().check().value();
  // A new generation may lack jobs that were not on record.
  if (std::exchange(generation_, members_.generation()) != members_.generation()) {
    by_job_.clear(), pins_.clear(), caches_.clear(), provisional_.clear(), answered_.clear();
    complete_to_ = table_size_ = 0, recent_until_ = now();
  }
  if (reading == Reading::recent && now() < recent_until_) return;
  Index created = 0;
  const auto take = [&](const control::JobChanges& page) {
    for (const pb::Job& job : page.jobs) {
      std::vector<pb::StoreRequired>& required = by_job_[job.id()] = required_by(job);
      if (job.state() == pb::UPLOADING) std::ranges::move(flushed_to(job), std::back_inserter(required));
      if (required.empty()) by_job_.erase(job.id());
      pins_.erase(job.id());
      if (control::pins_matrix(job) && control::is_acknowledged(job) && control::has_ended(job.state()) &&
          !job.pin().unchecked() && check_shape(shape_of(job)))
        pins_[job.id()] = {control::pinned_until_s(job), matrix_of(job)};
      caches_.erase(job.id());
      if (const double until_s = cached_until_s(job, settings_); until_s > 0)
        caches_[job.id()] = {until_s, cache_of(job)};
      provisional_.erase(job.id());
      if (job.has_provisional() && !control::has_ended(job.state())) provisional_.insert(job.id());
      answered_.erase(job.id());
      if (control::has_ended(job.state()) && control::awaits_acknowledgement(job))
        answered_[job.id()] = job.timing().ended_at_s() + settings_.cache_retention_s;
    }
    created += page.created;
    page_read_at_ = now();
  };
  // A voter that lags would leave out a job that has just been acknowledged.
  const auto freshness = reading == Reading::fresh ? control::Freshness::confirmed : control::Freshness::hint;
  complete_to_ = std::max(complete_to_, table_.read_changes(complete_to_, take, freshness).value());
  table_size_ += created;
  recent_until_ = now() + Seconds(table_size_ / JobCache::kRecordsScannedPerS);
}

}  // namespace farsolve::node
