#pragma once

#include <cmath>
#include <span>

#include "core/api/dtype.hpp"

// What a user may state about the numbers, for the verdict.
namespace farsolve {

inline constexpr double kFloat32Rounding = 0x1p-23;

// Of a stored pb::StoredMatrix or pb::Upload.
double rounding_of(const auto& stored) { return stored.float32() ? kFloat32Rounding : stored.rounding(); }

inline Status check_entry_error(double entry_error) {
  if (entry_error >= 0 && entry_error < 1) return {};
  return error(Code::invalid, "the entry error is relative: from 0 to under 1, such as 1e-6, and not {}",
               entry_error);
}

// `numbers` are the scales from that of unknown `first` on.
inline Status check_scales(std::span<const double> numbers, Index first, Dtype dtype) {
  const Index width = numbers_per_entry(dtype);
  for (Index i = 0; i < std::ssize(numbers); ++i) {
    if (i % width == 0 ? numbers[i] > 0 && std::isfinite(numbers[i]) : numbers[i] == 0) continue;
    return error(Code::invalid,
                 "the scale of unknown {} (counting from 0) {} {}; scales are typical sizes, so each must be "
                 "real, finite and above zero",
                 first + i / width, i % width == 0 ? "is" : "has the imaginary part", numbers[i]);
  }
  return {};
}

}  // namespace farsolve
