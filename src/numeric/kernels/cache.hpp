#pragma once

#include <vector>

#include "numeric/matrix.hpp"

namespace farsolve::numeric {

inline constexpr Bytes kCacheLine = 64;

// Columns that start on cache lines, an odd number of them apart, do not evict each other.
template <class T>
constexpr Index padded_stride(Index rows) {
  constexpr Index kPerLine = kCacheLine / sizeof(T);
  return (ceil_div(rows, kPerLine) | 1) * kPerLine;
}

// The size of the fewest like pieces, none over `most`, that cover `size`. All are multiples of `grain`.
inline Index piece_size(Index size, Index most, Index grain) {
  return round_up(ceil_div(size, ceil_div(size, std::max(most / grain, Index(1)) * grain)), grain);
}

// The cache lines that a kernel will need next. It asks for them one at a time in the midst of its
// arithmetic, since a burst of requests would stall it.
class Prefetcher {
  struct Run {
    std::uintptr_t next = 0, end = 0;
  };

 public:
  // Small, so that a loop can keep it in registers.
  class Cursor {
   public:
    Cursor() = default;
    explicit Cursor(const std::vector<Run>& runs) : rest_(runs.data()), end_(rest_ + runs.size()) {}

    [[gnu::always_inline]] void advance() {
      if (run_.next >= run_.end) {
        if (rest_ == end_) return;
        run_ = *rest_++;
      }
      __builtin_prefetch(reinterpret_cast<const void*>(run_.next), 0, 2);
      run_.next += kCacheLine;
    }

   private:
    Run run_;
    const Run *rest_ = nullptr, *end_ = nullptr;
  };

  void clear() { runs_.clear(); }

  template <class T>
  void add(View<T> block) {
    if (block.rows == block.stride) block = {block.data, block.rows * block.cols, 1, 0};
    for (Index j = 0; j < block.cols && block.rows > 0; ++j) {
      const auto start = reinterpret_cast<std::uintptr_t>(block.column(j));
      runs_.push_back({start - start % kCacheLine, start + block.rows * sizeof(T)});
    }
  }

  Index lines() const {
    Index count = 0;
    for (const Run& run : runs_) count += ceil_div(Bytes(run.end - run.next), kCacheLine);
    return count;
  }

  // Valid until the next change.
  Cursor start() const { return Cursor(runs_); }

 private:
  std::vector<Run> runs_;
};

}  // namespace farsolve::numeric
