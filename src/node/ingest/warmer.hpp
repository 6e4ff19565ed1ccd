#pragma once

#include <deque>
#include <map>
#include <set>

#include "store/store.hpp"

namespace farsolve::node {

// Has a worker's memory ready for the job whose matrix is arriving. A kernel evicts rows that were written
// once before those of any matrix that has been read, and a virtual machine pays seconds for a gigabyte of
// fresh pages. So the rows are kept in the page cache, and buffers are touched ahead. See journal/1506.
class Warmer {
 public:
  Warmer(Runtime& runtime, store::Store& store, const Directory& directory)
      : store_(store), directory_(directory), scope_(runtime) {}

  // A part has come to its home, which gets about `share` bytes of that matrix. Never waits.
  void note_part(const store::BlockId& part, Bytes share);
  // A part of a patch has come, whose job will read the matrix in that bucket. Never waits.
  void note_patch(const std::string& bucket);

 private:
  struct Arriving {
    std::set<store::BlockId> parts;
    Instant last_part;
  };

  void note(const store::BlockId& part);
  void keep_warm();
  void touch_buffers(Bytes size);

  store::Store& store_;
  const Directory& directory_;
  std::map<std::string, Arriving> matrices_;      // by bucket
  std::deque<std::set<store::BlockId>> earlier_;  // the parts of those that have arrived, the latest first
  Scope scope_;
};

}  // namespace farsolve::node
