#pragma once

#include <span>
#include <string_view>

#include "core/api/dtype.hpp"

namespace farsolve::client {

// How a file stores one entry.
struct Encoding {
  // From numpy's names, such as "<f8" or "complex64". An error completes "<the file> ...".
  static Result<Encoding> named(std::string_view name);

  Bytes entry_size() const { return number_size * numbers_per_entry(dtype); }
  // Turns the stored numbers that lie at the front of `numbers` into all of it. Throws Failure for an integer
  // that float64 cannot hold exactly.
  void decode(std::span<double> numbers, std::string_view file) const;

  Bytes number_size = 0;
  Dtype dtype = pb::FLOAT64;  // once decoded
  bool (*widen)(std::span<double>, bool big_endian) = nullptr;
  double rounding = 0;  // see RowSource
  bool big_endian = false;
};

}  // namespace farsolve::client
