#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/api/buckets.hpp"
#include "core/digest.hpp"
#include "core/units.hpp"

namespace farsolve::store {

// A blob is cut into blocks of this size; its last may be shorter.
inline constexpr Bytes kBlobBlockSize = 8 * kMiB;

// The last of a disk is for blocks of up to this size.
inline constexpr Bytes kSmallBlock = 64 * kKiB;

// A bucket is a set of blocks that are kept and dropped together. Blocks with one index and different
// digests coexist, so racing writers cannot spoil each other's data.
struct BlockId {
  std::string bucket;  // of [a-z0-9.-]
  Index index = 0;
  Digest digest;

  auto operator<=>(const BlockId&) const = default;
};

enum class Redundancy {
  one_copy,    // the second follows behind: see CopySender
  two_copies,  // at two sites
  full,        // and parity that outlives any minority of the workers, live or not
};

// Who gets the last of a disk.
enum class Precedence {
  yields,  // a job can end without it, so it leaves the room that the jobs need to end
  usual,
  frees_room,  // a block of under a page that lets others go: it fits even on a disk that is wholly full
  may_free_nothing,  // likewise, but it leaves half of the spare pages to those
};

struct Receipt {
  std::vector<std::string> sites;  // that hold a whole copy
  Bytes wan_bytes = 0;
  Index tolerance = 0;  // any this many workers may be lost
};

struct Holding {
  bool has(Redundancy wanted) const {
    return wanted == Redundancy::full ? protected_fully : wanted == Redundancy::one_copy || has_its_copies;
  }

  BlockId id;
  // The names of the workers with a whole copy, the home copy's first. Empty if only parity is left.
  std::vector<std::string> holders;
  bool protected_fully = false;  // as put() leaves it
  Bytes wan_bytes = 0;           // what its put() sent between sites
  Index tolerance = 0;           // any this many workers may be lost
  Bytes size = 0;                // known only if there are holders
  bool has_its_copies = false;
  // It can be read after the loss of any minority of the workers, or of any site. Parity can make it so
  // while one whole copy is out of sight.
  bool outlives_faults = false;
};

// What the workers that answer at once hold of a bucket.
struct Glimpse {
  std::vector<Holding> holdings;
  Index silent = 0;  // of the live workers
};

// What one worker's disk holds.
struct Usage {
  Bytes stored = 0;
  Bytes evictable = 0;  // of that, in buckets last known to be a cache
  Index buckets = 0;
  Index pieces = 0;  // whole copies and fragments
};

// Sums over the workers that take new blocks.
struct Room {
  Bytes free = 0;
  Bytes stored = 0;  // of the buckets that were asked about
  std::map<std::string, Bytes> free_by_worker;
  std::vector<Index> pages;  // that each has for records that free no room
};

// Without a roll call, the figures miss a disk that was lost so lately that the directory does not show it.
enum class RollCall { call, skip };

// The state of the blocks that must exist, as of their latest inventory.
struct Protection {
  Index blocks = 0;  // that can be read
  Index under_protected = 0;
  Index unreadable = 0;           // too few pieces answer, or none: lost, or out of reach
  Index tolerance = 0;            // of the weakest block; the wanted one if none must exist
  Index wanted_tolerance = 0;     // a minority of all the workers
  bool complete = false;          // every block has been looked at since the workers last changed
  Index unacknowledged_jobs = 0;  // that may have started: their input is not among the blocks
  Index weak_caches = 0;  // matrices and patches that fewer losses can take: they are not among them either
};

}  // namespace farsolve::store
