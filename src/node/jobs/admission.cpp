#include "node/jobs/admission.hpp"

#include <algorithm>

#include "core/api/job_id.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "matrix/models/model_files.hpp"
#include "node/jobs/promised_room.hpp"
#include "scheduler/cost_model.hpp"
#include "scheduler/exposure.hpp"
#include "scheduler/memory_model.hpp"

namespace farsolve::node {
namespace {

// Twice this, in hex, must fit a file's name. It includes the owner's prefix.
constexpr std::size_t kMaxIdLength = 100;
constexpr std::size_t kMaxUserLength = 100;
// On every worker: a part's declaration, the rest of its fragment's last page, and that of its pieces' files.
constexpr Index kPagesPerPart = 3;
// A worker's own files, and the job's records.
constexpr Index kOtherPages = 16;

double gigabytes(Bytes bytes) { return double(bytes) / 1e9; }

// The kind that needs least, if the matrix is computed.
std::optional<scheduler::ModelCost> model_in(const Shape& shape) {
  return shape.model_size > 0 ? std::optional(scheduler::ModelCost{.has_points = true}) : std::nullopt;
}

}  // namespace

Status check_job_id(const std::string& id) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '.' || c == '_' || c == '-'; };
  const std::string own = own_id(id);
  if (!own.empty() && id.size() <= kMaxIdLength && std::ranges::all_of(own, allowed)) return {};
  return error(Code::invalid, "a job's id is 1 to {} letters, digits, dots, dashes and underscores",
               kMaxIdLength - (id.size() - own.size()));
}

Status check_user(const std::string& user) {
  const auto is_control = [](unsigned char c) { return std::iscntrl(c); };
  if (user.size() <= kMaxUserLength && std::ranges::none_of(user, is_control)) return {};
  return error(Code::invalid, "a user's name has at most {} bytes, and no control characters",
               kMaxUserLength);
}

Status check_has_matrix(const pb::Job& job, const std::string& name) {
  if (job.state() == pb::DELETED) return error(Code::not_found, "job {} was deleted, with its matrix", name);
  if (!job.input_digest().empty()) return {};
  return error(Code::not_found,
               "job {} has no matrix to share, since its upload was not finished; finish that first, or "
               "submit it again with A.npy",
               name);
}

Bytes rhs_spill(Bytes rhs_size, const std::vector<Member>& workers) {
  Bytes most = 0;
  for (const Member& worker : workers) most = std::max(most, job::rhs_spill(rhs_size, worker.memory));
  return most;
}

Bytes disk_per_worker(const Shape& shape, const std::vector<Member>& workers, const store::Store& store) {
  const Bytes a = shape.stored_size(), b = shape.rhs_size();
  const Bytes healthy = store.bytes_per_worker_with_all_live(a + 2 * b) + a / 2 / std::ssize(workers);
  const Bytes survivor =
      store.bytes_per_worker_with_all_live(a + b) + b + spill_after_minority({shape.matrix_size()}, workers);
  const Bytes patch =
      shape.has_patch() ? store.bytes_per_worker_with_all_live(shape.patch().total_size()) : 0;
  return std::max(healthy, survivor) + patch + rhs_spill(b, workers);
}

bool fits_densely(const Shape& shape, std::vector<Member> workers) {
  workers = sparing_voters(std::move(workers));
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  Bytes memory = 0;
  for (const Member& worker : workers) memory += worker.memory;
  return workers.empty() || scheduler::memory_needed(shape.matrix_size(), std::ssize(workers)) <= memory;
}

Status check_capacity(const Shape& shape, std::vector<Member> workers, const store::Store& store,
                      bool may_be_low_rank) {
  workers = sparing_voters(std::move(workers));
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  const Index count = std::ssize(workers);
  if (count == 0) return error(Code::unavailable, "no worker is taking jobs");
  const auto can_run = [&](const Member& worker) {
    return shape.model_size <= matrix::largest_model_file(worker.memory);
  };
  if (2 * std::ranges::count_if(workers, can_run) <= count) {
    const Bytes least = std::ranges::min(workers, {}, &Member::memory).memory;
    return error(Code::invalid,
                 "the model is too large for this cluster: its program and data have {:.0f} MB, and a worker "
                 "with {:.2f} GB of memory can run {:.0f} MB",
                 1e3 * gigabytes(shape.model_size), gigabytes(least),
                 1e3 * gigabytes(matrix::largest_model_file(least)));
  }
  Bytes memory = 0, disk = 0;
  for (const Member& worker : workers) memory += worker.memory, disk += worker.disk_total;
  const Bytes dense = scheduler::memory_needed(shape.matrix_size(), count);
  const Bytes compressed =
      count *
      scheduler::memory_of({shape.n, pb::FP32, shape.matrix_dtype, pb::LOW_RANK, model_in(shape)}, count);
  const Bytes memory_needed = may_be_low_rank ? std::min(dense, compressed) : dense;
  const Bytes disk_needed = count * disk_per_worker(shape, workers, store);
  if (memory_needed <= memory && disk_needed <= disk) return {};
  const bool b_is_to_blame =
      memory_needed <= memory && shape.rhs_count > 1 &&
      count * disk_per_worker({shape.n, 1, shape.dtype, shape.matrix_dtype}, workers, store) <= disk;
  return error(
      Code::invalid,
      "the job is too large for this cluster: n = {} needs {:.2f} GB of memory and {:.2f} GB of disk, "
      "and the {} workers have {:.2f} GB of memory and {:.2f} GB of disk; {}",
      shape.n, gigabytes(memory_needed), gigabytes(disk_needed), count, gigabytes(memory), gigabytes(disk),
      b_is_to_blame ? fmt::format("submit fewer than {} right-hand sides at a time", shape.rhs_count)
                    : "add workers");
}

Status check_exposure(const Shape& shape, pb::Precision precision, const std::vector<Member>& workers,
                      const store::Store& store, const Settings& settings) {
  const auto stored_share = [&](Bytes size) { return store.bytes_per_worker_with_all_live(size); };
  const auto objection = scheduler::objection_to(
      {shape.n, precision, shape.matrix_dtype, pb::DENSE, model_in(shape)}, workers, stored_share, settings);
  return objection ? error(Code::invalid, "{}", *objection) : Status();
}

// The room to run a job is free during its upload, so only a matrix of a few megabytes can fail this.
Status check_capacity_for_pieces(const Shape& shape, std::vector<Member> workers, const store::Store& store) {
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  Bytes disk = 0;
  for (const Member& worker : workers) disk += worker.disk_total;
  const Bytes pages = kPageSize * (kPagesPerPart * shape.parts().count() + kOtherPages);
  const Bytes needed = std::ssize(workers) *
                       (store.bytes_per_worker_with_all_live(shape.stored_size() + shape.rhs_size()) + pages);
  if (needed <= disk) return {};
  return error(Code::invalid,
               "the job is too large for this cluster if it comes in pieces: n = {} then needs {:.1f} MB of "
               "disk, and the workers have {:.1f} MB; send the whole matrix at once, or add workers",
               shape.n, 1e3 * gigabytes(needed), 1e3 * gigabytes(disk));
}

}  // namespace farsolve::node
