#include "node/jobs/admission.hpp"

#include <algorithm>

#include "core/job_id.hpp"
#include "solve/solver.hpp"

namespace farsolve::node {
namespace {

// Twice this, in hex, must fit a file's name. It includes the owner's prefix.
constexpr std::size_t kMaxIdLength = 100;
constexpr std::size_t kMaxUserLength = 100;

double gigabytes(Bytes bytes) { return double(bytes) / 1e9; }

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

Bytes disk_per_worker(const Shape& shape, Index workers, const store::Store& store) {
  return store.bytes_per_worker_with_all_live(shape.matrix_size() + 2 * shape.rhs_size()) +
         shape.matrix_size() / 2 / workers;
}

Status check_capacity(const Shape& shape, const std::vector<Member>& workers, const store::Store& store) {
  Index count = 0;
  Bytes memory = 0, disk = 0;
  for (const Member& worker : workers) {
    if (worker.draining) continue;
    ++count;
    memory += worker.memory;
    disk += worker.disk_total;
  }
  if (count == 0) return error(Code::unavailable, "no worker is taking jobs");
  const Bytes memory_needed = solve::memory_needed(shape.matrix_size(), shape.rhs_size(), count);
  const Bytes disk_needed = count * disk_per_worker(shape, count, store);
  if (memory_needed <= memory && disk_needed <= disk) return {};
  return error(
      Code::invalid,
      "the job is too large for this cluster: n = {} needs {:.2f} GB of memory and {:.2f} GB of disk, "
      "and the {} workers have {:.2f} GB of memory and {:.2f} GB of disk; add workers",
      shape.n, gigabytes(memory_needed), gigabytes(disk_needed), count, gigabytes(memory), gigabytes(disk));
}

}  // namespace farsolve::node
