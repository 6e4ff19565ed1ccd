#include "lu/dense/tasks/multipliers.hpp"

#include <algorithm>
#include <numeric>

#include "numeric/kernels/kernels.hpp"

namespace farsolve::lu {
namespace {

std::vector<Index> origins_after(std::span<const Index> swaps, Index first_row, Index height) {
  std::vector<Index> origins(height);
  std::iota(origins.begin(), origins.end(), 0);
  for (Index i = 0; i < std::ssize(swaps); ++i) std::swap(origins[first_row + i], origins[swaps[i]]);
  return origins;
}

}  // namespace

Multipliers::Multipliers(std::vector<Buffer> stripes, const Layout& layout, const RowOrder& order, Index step,
                         Index history)
    : stripes_(std::move(stripes)),
      stripe_height_(layout.stripe_height()),
      width_(layout.width(step)),
      height_(order.height()),
      first_row_(order.first_live(step + 1)),
      origins_(std::make_shared<Lazy<std::vector<Index>>>(
          std::bind_front(origins_after, order.swaps(step + 1, history), first_row_, height_))) {}

const Buffer& Multipliers::piece(Index stripe) const {
  return stripes_.at(std::ssize(stripes_) - ceil_div(height_, stripe_height_) + stripe);
}

// Most rows have not moved, so they are copied in bulk, and the others are then put right.
template <class T>
Buffer Multipliers::select(Index first, Index end) const {
  if (first == end) return {};
  const auto matrix = [this](Index stripe) {
    return numeric::Matrix<T>(piece(stripe), stripe_end(stripe) - stripe_start(stripe), width_);
  };
  struct Moved {
    Index row;
    const T* origin;
    Index stride;
  };
  std::vector<Moved> moved;
  const std::vector<Index>& origins = origins_->get();
  for (Index row = first; row < end; ++row) {
    if (origins[row] == row) continue;
    const Index stripe = origins[row] / stripe_height_;
    const numeric::Matrix<T> from = matrix(stripe);
    moved.push_back({row - first, &from(origins[row] - stripe_start(stripe), 0), from.stride});
  }
  const Index first_stripe = first / stripe_height_;
  if (moved.empty() && first == stripe_start(first_stripe) && end == stripe_end(first_stripe))
    return piece(first_stripe);

  const numeric::Matrix<T> selected(end - first, width_);
  for (Index stripe = first_stripe; stripe * stripe_height_ < end; ++stripe) {
    const Index start = stripe_start(stripe), top = std::max(first, start),
                bottom = std::min(end, stripe_end(stripe));
    numeric::copy<T>(matrix(stripe).row_range(top - start, bottom - start),
                     selected.row_range(top - first, bottom - first));
  }
  for (Index j = 0; j < width_; ++j) {
    for (const auto& [row, origin, stride] : moved) selected(row, j) = origin[j * stride];
  }
  return selected.buffer();
}

#define INSTANTIATE(T) template Buffer Multipliers::select<T>(Index, Index) const;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::lu
