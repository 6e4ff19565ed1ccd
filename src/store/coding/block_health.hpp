#pragma once

#include <map>
#include <set>

#include "store/coding/cluster_map.hpp"
#include "store/coding/number_set.hpp"
#include "store/coding/piece.hpp"

namespace farsolve::store {

// Exactly who holds what of one block.
struct Placement {
  struct Copy {
    bool home = false;
    Bytes wan_bytes = 0;
    Bytes size = 0;
  };
  std::map<std::string, Copy> copies;
  std::map<std::string, std::set<Shape>> fragments;

  void add(const std::string& worker, Shape shape, const Label& label);
};

// What a block's pieces are worth, in two bits for each worker.
class BlockHealth {
 public:
  BlockHealth() = default;
  BlockHealth(const Placement& placement, const ClusterMap& cluster_map);

  void add_copy(const Member& worker, Placement::Copy copy);
  // Call it worker by worker, and not for those with a whole copy. Returns whether the fragment adds
  // to the tolerance: one per worker does, if its number is new and the worker is not draining.
  bool add_fragment(const Member& worker, Shape shape);

  bool is_readable() const;
  // Any this many workers may be lost: copies + fragments − needed, for the best code. At least −1.
  Index tolerance() const;
  bool has_its_copies(const ClusterMap& cluster_map, Purpose purpose = Purpose::put) const;
  bool has_home() const { return has_home_; }
  // It is as a put of one copy leaves it.
  bool awaits_second_copy() const;
  bool has_fragments() const { return !codes_.empty(); }
  // By how many fragments a code needs, how many of them add to the tolerance.
  std::map<int, Index> codes() const;
  bool outlives_faults(const ClusterMap& cluster_map) const;  // see Holding
  bool is_protected(const ClusterMap& cluster_map, Purpose purpose = Purpose::put) const;
  // Also true while the block is protected but most of its slack has gone and is cheap to restore.
  bool needs_repair(const ClusterMap& cluster_map, Purpose purpose) const;

  std::vector<std::string> holders() const;  // the home copy's first
  std::vector<std::string> sites() const;    // sorted
  Bytes wan_bytes() const { return wan_bytes_; }
  Bytes block_size() const { return block_size_; }

 private:
  struct Code {
    int needed = 0;
    NumberSet present;
    NumberSet counted;
    const Member* last_counted = nullptr;
  };

  Index staying_copies() const;

  std::vector<const Member*> holders_;  // point into a ClusterMap
  std::vector<Code> codes_;
  Bytes wan_bytes_ = 0;
  Bytes block_size_ = 0;
  bool has_home_ = false;
};

}  // namespace farsolve::store
