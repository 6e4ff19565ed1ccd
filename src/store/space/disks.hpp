#pragma once

#include <memory>
#include <optional>

#include "store/coding/block.hpp"
#include "store/coding/cluster_map.hpp"
#include "store/space/sizes.hpp"

namespace farsolve::store {

// What the solver puts on disk for want of memory. These are pure functions.
struct Spills {
  // Of dense jobs whose matrices have these sizes, the most bytes that run side by side.
  Bytes (*most_running)(std::vector<Bytes> sizes, Bytes memory, Index workers);
  // Of their tiles, on each worker that outlives a minority.
  Bytes (*after_minority)(std::vector<Bytes> sizes, std::vector<Member> workers, double unevenness);
  // Of b and x, on each worker.
  Bytes (*of_rhs)(Bytes rhs_size, const std::vector<Member>& workers);
};

// The workers at one moment, and what data takes of their disks. No I/O.
class Disks {
 public:
  Disks(std::vector<Member> workers, Spills spills);

  // The live workers that do not drain.
  const std::vector<Member>& takers() const { return takers_; }
  Index count() const { return std::ssize(takers_); }

  // The most that one worker stores of `size` bytes, and that for all of them together.
  Bytes on_each(StoredBytes size, Redundancy redundancy = Redundancy::full) const;
  Bytes on_all(StoredBytes size, Redundancy redundancy = Redundancy::full) const;
  Bytes parity_on_each(StoredBytes size) const;

  // See Spills.
  Bytes most_running(const std::vector<DenseBytes>& sizes) const;
  Bytes spill_after_minority(const std::vector<DenseBytes>& sizes, double unevenness = 1) const;
  Bytes rhs_spill(Bytes rhs_size) const;
  Bytes memory() const;

  // Whether enough workers have room for their share. Few blocks fill the disks unevenly, so the sum says too
  // little.
  bool blobs_fit(Bytes size, const Room& room) const;
  // They do not, and would with more room. Nothing fits either if too few workers answer.
  bool are_too_full_for(Bytes size, Room room) const;

  // For a job whose input is stored: whether it can end even after the loss of a minority. The first goes by
  // the workers' listed figures, which may be from before that input, and so may say no wrongly.
  bool surely_let_end(DenseBytes matrix_size, Bytes rhs_size) const;
  // If not, how much each worker should free.
  std::optional<Bytes> shortage_to_end(DenseBytes matrix_size, Bytes rhs_size, const Room& room) const;
  // What these jobs need of each disk for that. Repair and checkpoints leave it free.
  Bytes promised_on_each(const std::vector<DenseBytes>& matrix_sizes,
                         const std::vector<Bytes>& rhs_sizes) const;

 private:
  std::vector<Member> workers_, takers_;
  std::shared_ptr<const ClusterMap> map_;
  Spills spills_;
};

}  // namespace farsolve::store
