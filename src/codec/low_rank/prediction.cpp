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
    const Factors& factors = *factors_;
    const Index parts = factors.shape.parts, rows = std::min(kPanelRows, factors.shape.rows - i);
    for (Index r = 0; r < rows; ++r) {
      const double scale = two_to(factors.scales.rows[i + r]);
      for (Index part = 0; part < parts; ++part) {
        for (Index l = 0; l < factors.rank; ++l)
          u_.data()[(l * parts + part) * kPanelRows + r] = factors.u(l)[(i + r) * parts + part] * scale;
      }
    }
    kernels_.multiply(depth_, u_.data(), v_.data(), padded_, panel_.data());
  }
  return panel_.data() + i % kPanelRows * padded_;
}

}  // namespace farsolve::codec
