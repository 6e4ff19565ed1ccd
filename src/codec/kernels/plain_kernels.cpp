// The reference, which any processor runs.
#include <cmath>

#include "codec/kernels/kernels.hpp"

#define FARSOLVE_TARGET

namespace farsolve::codec {
namespace {

constexpr Index kLanes = 2, kVectorsInPatch = 2;
using Vector [[gnu::vector_size(16)]] = double;

Vector fused(Vector a, Vector b, Vector c) {
  return Vector{std::fma(a[0], b[0], c[0]), std::fma(a[1], b[1], c[1])};
}
Vector swap_pairs(Vector x) { return Vector{x[1], x[0]}; }

}  // namespace
}  // namespace farsolve::codec

#include "codec/kernels/integers.hpp"

const farsolve::codec::Kernels* farsolve::codec::plain_kernels() {
  static constexpr Kernels kKernels = {
      "plain",          multiply,        subtract,       add_to_bundle, loops::exponents, loops::differences,
      loops::restore,   loops::lengths,  loops::symbols, loops::widths, loops::put_unary, loops::put_plain,
      loops::get_plain, loops::find_ones};
  return &kKernels;
}
