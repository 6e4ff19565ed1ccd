#pragma once

#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"
#include "farsolve/dtype.pb.h"

// An entry of A, b or x is one float64 number, or two if it is complex.
namespace farsolve {

using pb::Dtype;

inline constexpr Bytes kNumberBytes = sizeof(double);

constexpr Index numbers_per_entry(Dtype dtype) { return dtype == pb::COMPLEX128 ? 2 : 1; }
constexpr Bytes entry_bytes(Dtype dtype) { return numbers_per_entry(dtype) * kNumberBytes; }
// How many real products one product of two entries takes.
constexpr Index products_per_entry(Dtype dtype) {
  return numbers_per_entry(dtype) * numbers_per_entry(dtype);
}
// The one that can hold entries of both.
constexpr Dtype common_dtype(Dtype a, Dtype b) { return a == pb::COMPLEX128 ? a : b; }

constexpr const char* name_of(Dtype dtype) { return dtype == pb::COMPLEX128 ? "complex128" : "float64"; }

inline Result<Dtype> parse_dtype(std::string_view name) {
  for (const Dtype dtype : {pb::FLOAT64, pb::COMPLEX128}) {
    if (name == name_of(dtype)) return dtype;
  }
  return error(Code::invalid, "a dtype is float64 or complex128");
}

}  // namespace farsolve
