#pragma once

#include <string>
#include <vector>

#include "core/directory.hpp"

namespace farsolve::store {

// Fragments that come to more than this many times their block are a last resort.
inline constexpr Index kMostExpansion = 5;

// A put keeps the promise or fails. Repair comes as close to it as the live workers can afford. The whole
// copies alone promise nothing.
enum class Purpose { put, repair, copies, one_copy };
constexpr bool needs_parity(Purpose purpose) { return purpose == Purpose::put || purpose == Purpose::repair; }

// The workers at one moment, and the protection that they call for.
class ClusterMap {
 public:
  // `workers` is sorted by name. Where the others cannot keep the promise without them, the fewest live
  // workers that it takes are kept on: in this map, they do not drain.
  explicit ClusterMap(std::vector<Member> workers);
  ClusterMap(const ClusterMap&) = delete;

  const std::vector<Member>& workers() const { return workers_; }
  const Member* find(const std::string& name) const;
  // The live workers, draining or not.
  std::vector<Member> live() const;
  // The live workers that take new pieces, dealt from the sites in turn.
  const std::vector<const Member*>& ring() const { return ring_; }
  // Changes when a worker comes, goes, restarts, loses pieces, or begins or ceases to drain.
  std::uint64_t membership_hash() const;
  // New fragments' numbers are below this: the narrow code's, if there are enough of those.
  int fragment_numbers() const;
  // A number for a fragment on this worker that no other worker has.
  int usual_number(const Member& worker) const;

  // How many workers one block is spread over.
  Index width() const;
  // The promise: a minority of all the workers, live or not.
  Index wanted_tolerance() const;
  Index tolerance_for(Purpose purpose) const;
  // How many holders beyond that get a fragment, so that a put can outvote that many.
  Index slack() const;
  // Only repair settles for two copies in one site, and only if the cluster has no other.
  bool needs_two_sites(Purpose purpose) const { return purpose != Purpose::repair || spans_sites_; }

 private:
  void keep_on_those_needed(const std::vector<Index>& dealt);

  std::vector<Member> workers_;
  std::vector<const Member*> ring_;
  std::vector<int> numbers_;
  bool spans_sites_ = false;
};

// Fails with conflict, and says why, if the others could not take over what this worker holds even when all
// of them are live.
Status check_may_drain(const std::string& name, std::vector<Member> workers);

}  // namespace farsolve::store
