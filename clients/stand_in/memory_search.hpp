#pragma once

#include <cstdint>
#include <functional>
#include <vector>

namespace farsolve::stand_in {

// An array that lay at `origin`, and that may since have been copied, transposed, overwritten or freed.
struct Footprint {
  const void* origin;
  int64_t line_bytes;
  int64_t bytes;
};

struct Sought : Footprint {
  std::function<bool(uint64_t)> is_part;  // knows any eight of its bytes
};

enum class Finding { present, absent, unknown };

// Whether this process has a copy of it in its memory, which says nothing of files or other processes. It
// looks at two places for each line that would fit, and so at very little. The finding is unknown for an
// array that is tiny beside the process's memory, and has left its origin.
Finding search_memory(const Sought& array);

// The same for all at once, whatever it takes: perhaps a reading of all memory that is in use. `may_be_part`
// is true wherever an `is_part` is, and of little else. A finding is unknown only if the memory cannot be
// read, or the array is empty.
std::vector<Finding> search_thoroughly(const std::vector<Sought>& arrays, bool (*may_be_part)(uint64_t));

}  // namespace farsolve::stand_in
