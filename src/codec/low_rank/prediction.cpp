#include "codec/low_rank/prediction.hpp"

#include "core/vectorize.hpp"

namespace farsolve::codec {
namespace {

// One term's place in every run of columns.
FARSOLVE_VECTORIZED void pack(const double* __restrict v, const double* __restrict scales, Index count,
                              Index parts, Index depth, double* __restrict packed) {
  for (Index first = 0; first < count; first += kRun, packed += depth * kRun) {
    const Index size = std::min(kRun, count - first);
    if (size == kRun) {
      for (Index j = 0; j < kRun; ++j) packed[j] = v[first + j] * scales[first + j];
    } else {
      for (Index j = 0; j < kRun; ++j) packed[j] = j < size ? v[first + j] * scales[first + j] : 0;
    }
    if (parts == 1) continue;
    for (Index j = 0; j < kRun; j += 2) packed[kRun + j] = -packed[j + 1], packed[kRun + j + 1] = packed[j];
  }
}

// So many rows of a panel, from `first` on, of every term.
template <Index kParts, Index kRows>
void pack_rows(const Factors& factors, Index first, double* __restrict packed) {
  double scales[kRows];
  for (Index r = 0; r < kRows; ++r) scales[r] = two_to(factors.scales.rows[first + r]);
  const Index stride = factors.u_numbers();
  const double* __restrict u = factors.u(0) + first * kParts;
  for (Index l = factors.rank; l > 0; --l, u += stride, packed += kParts * kPanelRows) {
    __builtin_prefetch(u + 2 * kParts * kPanelRows, 0, 2);
#pragma GCC unroll 12
    for (Index k = 0; k < kParts * kRows; ++k)
      packed[k / kRows * kPanelRows + k % kRows] = u[k % kRows * kParts + k / kRows] * scales[k % kRows];
  }
}

}  // namespace

void Prediction::start(const Factors& factors) {
  const Index parts = factors.shape.parts, count = factors.v_numbers();
  factors_ = &factors, depth_ = factors.rank * parts, padded_ = round_up(count, kRun);
  u_.reserve(depth_ * kPanelRows), v_.reserve(depth_ * padded_), panel_.reserve(kPanelRows * padded_);
  double* const scales = scales_.reserve(count);
  for (Index j = 0; j < count; ++j) scales[j] = two_to(factors.scales.cols[parts == 1 ? j : j / 2]);
  for (Index l = 0; l < factors.rank; ++l)
    pack(factors.v(l), scales, count, parts, depth_, v_.data() + l * parts * kRun);
}

const double* Prediction::row(Index i) {
  if (i % kPanelRows == 0) {
    const Index rows = std::min(kPanelRows, factors_->shape.rows - i);
    const bool is_real = factors_->shape.parts == 1;
    if (rows == kPanelRows) {
      (is_real ? pack_rows<1, kPanelRows> : pack_rows<2, kPanelRows>)(*factors_, i, u_.data());
    } else {
      for (Index r = 0; r < rows; ++r)
        (is_real ? pack_rows<1, 1> : pack_rows<2, 1>)(*factors_, i + r, u_.data() + r);
    }
    kernels_.multiply(depth_, u_.data(), v_.data(), padded_, panel_.data());
  }
  return panel_.data() + i % kPanelRows * padded_;
}

}  // namespace farsolve::codec
