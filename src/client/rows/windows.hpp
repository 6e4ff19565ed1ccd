#pragma once

#include <functional>
#include <span>

#include "client/rows/row_source.hpp"
#include "core/buffer.hpp"

namespace farsolve::client {

struct Window {
  Index first_row, rows;
  Index first_col, cols;
};

// How a matrix is cut into windows that fit in a core's cache, if its grains do.
struct Windows {
  Index cols;
  Dtype dtype;
  bool by_columns;
  Index grain_rows = 1, grain_cols = 1;  // a window is made of whole ones

  // From several threads. Neighbours get the same `scratch`, which is empty at first.
  void for_each(RowRange range,
                const std::function<void(const Window& window, Buffer& scratch)>& visit) const;

  // Fills `out` column after column if `by_columns`, and else row after row.
  using Read = std::function<void(const Window& window, std::span<double> out)>;
  // As RowSource::show().
  void show(RowRange range, const Read& read, const BlockVisitor& visit) const;
};

// The most whole grains that fit, and at least one.
inline Index whole_grains(Index most, Index grain) { return std::max<Index>(1, most / grain) * grain; }

}  // namespace farsolve::client
