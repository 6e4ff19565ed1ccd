#pragma once

#include <cstdint>
#include <functional>

namespace farsolve::stand_in {

// An array that lay at `origin`, and that may since have been copied, transposed, overwritten or freed.
struct Footprint {
  const void* origin;
  int64_t line_bytes;
  int64_t bytes;
};

enum class Finding { present, absent, unknown };
// With little, the finding is unknown for an array that is tiny beside the process's memory.
enum class Effort { little, any };

// Whether this process has a copy of it in its memory, which says nothing of files or other processes.
// `is_part` knows any eight of its bytes. It looks at two places for each line that would fit, and so at very
// little.
Finding search_memory(const Footprint& array, Effort effort, const std::function<bool(uint64_t)>& is_part);

}  // namespace farsolve::stand_in
