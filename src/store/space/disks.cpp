#include "store/space/disks.hpp"

#include <algorithm>
#include <limits>
#include <numeric>

#include "store/coding/plan.hpp"

namespace farsolve::store {
namespace {

// The most tiles that a survivor gets, over the mean.
constexpr double kUnevenness = 1.125;
// For the headers of x's pieces, and what the logs and indexes grow by.
constexpr Bytes kLeastPromised = 16 * kPageSize;

// A small one goes into the last of a disk.
Bytes large_x(Bytes rhs_size) { return rhs_size > kSmallBlock ? rhs_size : 0; }

std::vector<Bytes> in_bytes(const std::vector<DenseBytes>& sizes) {
  std::vector<Bytes> all;
  std::ranges::transform(sizes, std::back_inserter(all), &DenseBytes::bytes);
  return all;
}

Room without_limit(Room room) {
  for (auto& [worker, free] : room.free_by_worker) free = std::numeric_limits<Bytes>::max();
  return room;
}

}  // namespace

Disks::Disks(std::vector<Member> workers, Spills spills)
    : workers_(workers), takers_(workers), map_(std::make_shared<ClusterMap>(workers)), spills_(spills) {
  std::erase_if(takers_, [](const Member& worker) { return !worker.live || worker.draining; });
}

Bytes Disks::on_each(StoredBytes size, Redundancy redundancy) const {
  return planned_bytes_per_worker(size.bytes, *map_, redundancy == Redundancy::full);
}

Bytes Disks::on_all(StoredBytes size, Redundancy redundancy) const {
  return on_each(size, redundancy) * count();
}

Bytes Disks::parity_on_each(StoredBytes size) const {
  return on_each(size) - on_each(size, Redundancy::two_copies);
}

Bytes Disks::most_running(const std::vector<DenseBytes>& sizes) const {
  return spills_.most_running(in_bytes(sizes), memory(), count());
}

Bytes Disks::spill_after_minority(const std::vector<DenseBytes>& sizes, double unevenness) const {
  return spills_.after_minority(in_bytes(sizes), workers_, unevenness);
}

Bytes Disks::rhs_spill(Bytes rhs_size) const { return spills_.of_rhs(rhs_size, workers_); }

Bytes Disks::memory() const {
  Bytes sum = 0;
  for (const Member& worker : takers_) sum += worker.memory;
  return sum;
}

bool Disks::blobs_fit(Bytes size, const Room& room) const {
  return fits_on_roomiest(size, kBlobBlockSize, room.free_by_worker, *map_);
}

bool Disks::are_too_full_for(Bytes size, Room room) const {
  return !blobs_fit(size, room) && blobs_fit(size, without_limit(std::move(room)));
}

bool Disks::surely_let_end(DenseBytes matrix_size, Bytes rhs_size) const {
  const Bytes x = large_x(rhs_size), spill = spill_after_minority({matrix_size});
  const Bytes plenty = 2 * (on_each(matrix_on_disk(matrix_size) + StoredBytes(x)) + x + spill);
  const auto has_plenty = [&](const Member& worker) { return !worker.live || worker.disk_free >= plenty; };
  return x + spill == 0 || std::ranges::all_of(workers_, has_plenty);
}

std::optional<Bytes> Disks::shortage_to_end(DenseBytes matrix_size, Bytes rhs_size, const Room& room) const {
  const Bytes x = large_x(rhs_size), spill = spill_after_minority({matrix_size});
  const Index survivors = std::ranges::count(workers_, false, &Member::draining) / 2 + 1;
  const Index spilling = std::min<Index>(survivors, std::ssize(room.free_by_worker));
  if (room.free >= spilling * spill && (x == 0 || blobs_fit(x, room))) return std::nullopt;
  if (!blobs_fit(rhs_size, without_limit(room))) return std::nullopt;
  return 2 * (on_each(StoredBytes(x)) + spill) + kBlobBlockSize;
}

// Each survivor may have to store a whole x, since any minority of all may be lost again.
Bytes Disks::promised_on_each(const std::vector<DenseBytes>& matrix_sizes,
                              const std::vector<Bytes>& rhs_sizes) const {
  if (rhs_sizes.empty()) return 0;
  const Bytes largest = std::ranges::max(rhs_sizes), all = std::reduce(rhs_sizes.begin(), rhs_sizes.end());
  return kLeastPromised + largest + on_each(StoredBytes(all - largest)) + rhs_spill(largest) +
         spill_after_minority(matrix_sizes, kUnevenness);
}

}  // namespace farsolve::store
