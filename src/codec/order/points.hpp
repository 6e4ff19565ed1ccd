#pragma once

#include <vector>

#include "codec/order/entries.hpp"
#include "core/buffer.hpp"

namespace farsolve::codec {

// A point for each column of a matrix, from some of its rows, or the reverse. Columns of one kind that lie
// close together in the body get points that lie close together.
class Points {
 public:
  static constexpr Index kLanes = 16;

  static Points of_columns(const Entries& entries, std::span<const Index> sampled_rows,
                           const Threads& threads);
  static Points of_rows(const Entries& entries, std::span<const Index> sampled_cols, const Threads& threads);

  Index count() const { return count_; }
  Index dimension() const { return dimension_; }  // a multiple of kLanes
  const float* operator[](Index k) const { return coordinates_.as<float>().data() + k * dimension_; }

 private:
  Points(Index count, Index samples, const Threads& threads);

  float* point(Index k) { return coordinates_.as<float>().data() + k * dimension_; }
  void from_levels(const Threads& threads);
  std::vector<float> mean_of_nonzeros(const Threads& threads, const std::function<void(float*)>& change);

  Index count_, dimension_;
  Buffer coordinates_;  // aligned, and in huge pages
};

}  // namespace farsolve::codec
