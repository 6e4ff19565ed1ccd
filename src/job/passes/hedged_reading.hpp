#pragma once

#include "job/protocol/hedged_call.hpp"

namespace farsolve::job {

// A part of the stored matrix, and the workers that can read it from their own disks.
struct PlacedPart {
  wire::StoredBlock block;
  std::vector<WorkerId> readers;             // the usual one first
  std::optional<WorkerId> planned_for = {};  // who knows the block, and need only be told its index
};

wire::PlacedParts::Part encode(const PlacedPart& part);
// Throws Failure unless it is read by some of so many peers.
PlacedPart decode(const wire::PlacedParts::Part& part, Index peers);

// One call, in which one worker reads some parts.
struct Reading {
  Index number;  // among those of its pass
  WorkerId reader;
  std::vector<Index> parts;  // by their places in the list
  bool is_first;             // nobody was asked for them before
};

struct Hedging {
  Lateness::Rules rules = Lateness::kAlone;
  // So many calls may be made for parts that are only late.
  Index most_calls = std::numeric_limits<Index>::max();
  // A twin repeats next to nothing, and so is asked as soon as it is free. See matrix/strip_shares.hpp.
  bool twins_share = false;
};

// Has every part read. Each worker is asked for those that it usually reads. If it is late or fails, the
// holders of their other copies are asked too, and either it or all of those prevail: see hedged_call().
// Returns the readings that did, which have each part exactly once. `read` and this throw Failure.
std::vector<Reading> read_hedged(Peers& peers, std::span<const PlacedPart> parts, Hedging hedging,
                                 const std::function<void(const Reading&)>& read);

// For a pass in which each call makes sums of so many bytes, of which one worker can bear so many more.
Hedging hedging_of_sums(std::span<const PlacedPart> parts, Bytes size, Index bearable);

}  // namespace farsolve::job
