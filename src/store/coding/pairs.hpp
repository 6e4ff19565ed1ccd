#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "core/directory.hpp"

namespace farsolve::store {

// Whether the second copies of a bucket's blocks may go to their homes' twins. Those of other buckets are
// spread.
inline bool has_pairs(std::string_view bucket) { return bucket.starts_with("matrix."); }

// The workers, paired up for one bucket. A worker's *twin* is at another site, and gets the second copy of
// every block whose home it is. So what two workers hold is the same, and either can do the other's reading.
//
// Nothing records the pairs: they follow from the bucket's name and the list of workers, live or not. Where
// that list has changed, or a twin was down, copies lie elsewhere. That only costs time.
class Pairs {
 public:
  // All numbers below are places in `workers`. Those that drain, or are spared for a voter, are in no pair.
  Pairs(std::string_view bucket, const std::vector<Member>& workers);

  // Nearly always mutual. An odd worker joins a pair in a ring of three, and those of a site that has over
  // half of all workers share twins. Negative if there is no other site.
  Index twin_of(Index worker) const { return twins_[worker]; }
  // At least so many if there are, with their twins. They are from all sites in proportion and on different
  // hosts as far as can be. A larger team begins with the smaller one. If each worker's `company` is given,
  // the pairs that have least of it come first.
  std::vector<Index> team(Index size, std::span<const Index> company = {}) const;

 private:
  std::vector<Index> twins_;
  std::vector<Index> order_;  // twins are neighbours
};

}  // namespace farsolve::store
