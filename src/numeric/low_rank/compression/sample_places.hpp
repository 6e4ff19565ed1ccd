#pragma once

#include <functional>

#include "numeric/low_rank/compression/sample.hpp"

// Which rows are sampled, to choose the method.
namespace farsolve::numeric::low_rank {

struct Sampled {
  std::optional<double> tolerance;
  bool scattered = false;
};

template <Entry E>
Sampled judge_sample(RowBlock<E> rows) {
  const std::optional<double> tolerance = tolerance_for(rows);
  return {tolerance, !tolerance && is_scattered(rows)};
}

// `sample` judges about so many consecutive rows, at a place between 0 and 1.
inline std::optional<double> sample_tolerance(
    Index numbers_in_row, const std::function<Sampled(Index count, double place)>& sample) {
  // From this length on a whole sample takes seconds to fetch, and the ladder finds any noise soon enough.
  constexpr Index kGlanceFrom = 64'000;
  if (numbers_in_row >= kGlanceFrom) {
    if (const Sampled glance = sample(kGlanceRows, 0.5); glance.tolerance) return glance.tolerance;
  }
  for (const double place : {0.5, 0.1, 0.9}) {
    if (const Sampled whole = sample(kSampleRows, place); !whole.scattered) return whole.tolerance;
  }
  return std::nullopt;
}

}  // namespace farsolve::numeric::low_rank
