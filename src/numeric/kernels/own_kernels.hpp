#pragma once

#include <span>

#include "numeric/kernels/kernels.hpp"

// Our own kernels for real matrices. They pack each operand once, or not at all, where a library would pack
// it again for every call (journal/0180). They are compiled once for each instruction set, and all give the
// same bits, whatever the shape around an entry (journal/0300). In FP32, subnormal numbers count as zero.
namespace farsolve::numeric {

// What a product does with C.
enum class Accumulation { set, set_negated, subtract };

struct OwnKernels {
  // They take this many columns at a time.
  static constexpr Index kWidth = 8;

  template <std::floating_point T>
  struct For {
    // C -= A·B
    void (*subtract_product)(View<T> c, View<const T> a, View<const T> b);
    // Partial pivoting on a copy of A, for rows ≥ cols. Row k changed places with row swaps[k]. Returns the
    // transpose of the pivot rows' L and U.
    Matrix<T> (*factor)(View<const T> a, std::span<Index> swaps);
    // Column order[k] of B ← column k of B·U⁻¹·L⁻¹. The identity pads `lu` to a multiple of kWidth.
    void (*solve_from_right)(View<const T> lu, std::span<const Index> order, View<T> b);
    // A product that packs nothing. It may round otherwise than subtract_product().
    void (*multiply_thin)(View<T> c, Accumulation how, View<const T> a, View<const T> b);
  };

  const char* name;
  For<float> fp32;
  For<double> fp64;

  template <std::floating_point T>
  const For<T>& of() const {
    if constexpr (std::same_as<T, float>) return fp32;
    if constexpr (std::same_as<T, double>) return fp64;
  }
};

// Null if the CPU cannot run them.
const OwnKernels* avx512_kernels();
const OwnKernels* avx2_kernels();

}  // namespace farsolve::numeric
