#include "node/jobs/table_check.hpp"

#include "control/etcd/keys.hpp"
#include "control/etcd/pages.hpp"
#include "control/jobs/quota.hpp"
#include "core/validation.hpp"

namespace farsolve::node {
namespace {

constexpr Index kChargesPerPage = 2000;

// An ending that is not on record yet cannot be compared with one.
bool fits_its_state(const pb::Job& job) {
  if (!pb::JobState_IsValid(job.state()) || !pb::JobState_IsValid(job.recorded_state())) return false;
  if (control::has_ended(job.state()) && job.timing().ended_at_s() == 0) return false;
  if (job.state() == pb::DELETED) return !job.has_rhs();
  return !control::has_ended(job.recorded_state()) || job.recorded_state() == job.state();
}

// What no change to a job may touch once it has that record.
std::string fixed_by(const pb::Job& record, const pb::Job& job) {
  pb::Job fixed;
  fixed.set_user(job.user());
  fixed.set_n(job.n());
  fixed.set_rhs_count(job.rhs_count());
  fixed.set_rhs_is_vector(job.rhs_is_vector());
  fixed.set_dtype(job.dtype());
  fixed.set_has_scales(job.has_scales());
  fixed.set_matrix_of(job.matrix_of());
  *fixed.mutable_options() = job.options();
  *fixed.mutable_matrix() = job.matrix();
  *fixed.mutable_patch() = job.patch();
  *fixed.mutable_rhs() = job.rhs();
  fixed.mutable_timing()->set_created_at_s(job.timing().created_at_s());
  if (control::has_ended(record.state())) {
    fixed.mutable_timing()->set_ended_at_s(job.timing().ended_at_s());
    *fixed.mutable_result() = job.result();
    *fixed.mutable_accuracy() = job.accuracy();
  }
  return fixed.SerializeAsString();
}

// Or the workers would erase it.
bool lists_upload_of_rhs(const pb::Job& job) {
  const auto bucket = parse_bucket_name(job.rhs().bucket());
  return bucket && std::ranges::count(job.uploads(), bucket->upload, &pb::Upload::number) > 0;
}

}  // namespace

void check_table(control::JobTable& table, const std::map<std::string, pb::Job>& jobs) {
  std::map<std::string, pb::JobState> unfinished, queued;
  for (const auto& [id, job] : jobs) {
    validate(fits_its_state(job), "a job fits its state");
    if (job.state() == pb::QUEUED || job.state() == pb::RUNNING) unfinished[id] = job.state();
  }
  const control::Outcome seen = table.etcd().commit({.reads = {{control::kQueue.all()}}}).value();
  for (const control::Entry& entry : seen.reads[0])
    queued[control::kQueue.name(entry)] = control::decode<pb::JobSummary>(entry).state();
  validate(queued == unfinished, "the queue lists the unfinished jobs");
  table.disk_demand().value();
  std::set<std::string> charged;
  for (const auto& [id, job] : jobs) charged.insert(control::charge_key(id));
  for (const control::Entry& entry : read_in_pages(table.etcd(), control::kCharges.all(), kChargesPerPage))
    validate(charged.contains(entry.key) && !is_damaged(entry), "a charge is a job's, and is whole");
  const auto matrices = capture([&] { return table.matrices().list(); });
  validate(matrices || matrices.error().code != Code::invalid, "a matrix is listed under its id");
  matrices.value();
}

void check_against_records(const pb::Job& listed, std::span<const StoredRecord> records, Index index) {
  const auto agrees = [&](const StoredRecord& record) {
    return record.block.id.index == index &&
           fixed_by(record.job, listed) == fixed_by(record.job, record.job) &&
           (control::has_ended(listed.state()) ||
            lists_upload_of_rhs(listed) == lists_upload_of_rhs(record.job));
  };
  validate(listed.state() == pb::DELETED || std::ranges::any_of(records, agrees),
           "a job agrees with its record");
}

}  // namespace farsolve::node
