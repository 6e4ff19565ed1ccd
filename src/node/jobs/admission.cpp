#include "node/jobs/admission.hpp"

#include <algorithm>
#include <map>
#include <numeric>

#include "core/job_id.hpp"
#include "solve/solver.hpp"

namespace farsolve::node {
namespace {

// Twice this, in hex, must fit a file's name. It includes the owner's prefix.
constexpr std::size_t kMaxIdLength = 100;
constexpr std::size_t kMaxUserLength = 100;
// Refinement keeps several arrays of this size on one worker.
constexpr Bytes kMaxRhsBytes = 512 * kMiB;
// A stand-in gets at most one part in so many more than the others.
constexpr Index kRoundsWithStandIns = 16;

double gigabytes(Bytes bytes) { return double(bytes) / 1e9; }

std::vector<Index> round_the_sites(const std::vector<Member>& workers) {
  std::map<std::string, Index> site_size, dealt;
  for (const Member& worker : workers) ++site_size[worker.site];
  // Each site's workers are spaced evenly over the unit interval.
  std::vector<std::pair<double, std::string>> places;
  for (const Member& worker : workers) {
    places.emplace_back((double(dealt[worker.site]++) + 0.5) / double(site_size[worker.site]), worker.site);
  }
  std::vector<Index> homes(workers.size());
  std::iota(homes.begin(), homes.end(), 0);
  std::ranges::sort(homes, {}, [&](Index i) { return places[i]; });
  return homes;
}

}  // namespace

Bytes Shape::matrix_size() const { return n * n * entry_bytes(matrix_dtype); }

Bytes Shape::rhs_size() const { return n * rhs_count * entry_bytes(dtype); }

Shape shape_of(const pb::Job& job) { return {job.n(), job.rhs_count(), job.dtype(), job.matrix().dtype()}; }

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

Status check_shape(const Shape& shape) {
  if (shape.n < 1 || shape.rhs_count < 1) return error(Code::invalid, "n and rhs_count must be at least 1");
  if (shape.dtype != common_dtype(shape.dtype, shape.matrix_dtype))
    return error(Code::invalid, "b must be complex128, since the matrix is");
  if (const Index largest = kMaxOrder / numbers_per_entry(shape.matrix_dtype); shape.n > largest) {
    return error(Code::invalid,
                 "the job is too large: n = {} needs {:.3g} GB, and no cluster takes n above {}", shape.n,
                 double(shape.n) * double(shape.n) * entry_bytes(shape.matrix_dtype) / 1e9, largest);
  }
  const Index most = kMaxRhsBytes / entry_bytes(shape.dtype) / shape.n;
  if (shape.rhs_count <= most) return {};
  return error(Code::invalid,
               "b is too large: at n = {} a job takes at most {} right-hand sides, not {}; submit the rest "
               "with --matrix-of",
               shape.n, most, shape.rhs_count);
}

Bytes disk_per_worker(const Shape& shape, Index workers, const store::Store& store) {
  return store.bytes_per_worker(shape.matrix_size() + 2 * shape.rhs_size()) +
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

std::vector<Member> takers(const Directory& directory) {
  std::vector<Member> workers = directory.workers();
  std::erase_if(workers, [](const Member& worker) { return !worker.live || worker.draining; });
  if (workers.empty()) throw Failure(error(Code::unavailable, "no worker is taking jobs"));
  return workers;
}

std::vector<Index> deal_homes(std::vector<Member> workers) {
  std::erase_if(workers, [](const Member& worker) { return worker.draining; });
  std::vector<Index> among_takers;
  Index live = 0;
  for (const Member& worker : workers) among_takers.push_back(worker.live ? live++ : -1);
  require(live > 0, "some worker takes parts");
  const std::vector<Index> order = round_the_sites(workers);
  std::vector<Index> stand_ins, homes;
  for (const Index worker : order) {
    if (workers[worker].live) stand_ins.push_back(among_takers[worker]);
  }
  for (Index round = 0, turn = 0; round < (live == std::ssize(workers) ? 1 : kRoundsWithStandIns); ++round) {
    for (const Index worker : order)
      homes.push_back(workers[worker].live ? among_takers[worker] : stand_ins[turn++ % live]);
  }
  return homes;
}

}  // namespace farsolve::node
