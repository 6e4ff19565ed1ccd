#include "node/jobs/import_leftovers.hpp"

#include "core/api/buckets.hpp"

namespace farsolve::node {

bool may_serve_an_import(const std::string& bucket, double recovered_by_s, control::JobTable& table,
                         const Settings& settings) {
  const auto name = parse_bucket_name(bucket);
  if (!name) return false;
  if (name->kind == "matrix" || name->kind == "manifest" || name->kind == "patch") {
    control::Matrix matrix = table.matrices().get(name->job_id);
    if (matrix.record && matrix.record->state() == pb::Matrix::LOST) {
      matrix.record->set_state(pb::Matrix::WHOLE);
      if (name->kind == "patch") matrix = with_patches(matrix, {&name->upload, 1});
      return tenure_of(matrix, settings, control::time_for_expiry_s()).stored;
    }
  }
  // An upload's number is the time of its beginning, in microseconds.
  const bool is_from_before = name->upload != 0 && double(name->upload) < 1e6 * recovered_by_s;
  if ((name->kind != "matrix" && name->kind != "rhs") || !is_from_before) return false;
  const auto job = table.get(name->job_id);
  if (!job && job.error().code != Code::not_found) throw Failure(job.error());
  return !job;
}

}  // namespace farsolve::node
