#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "core/api/dtype.hpp"

namespace farsolve::client {

// What precedes the numbers in a .npy file.
struct NpyHeader {
  std::string dtype;  // such as "<f8"
  bool fortran_order = false;
  std::vector<Index> shape;
  Bytes data_offset = 0;
  std::string note = {};  // a Python comment after the dictionary, which numpy ignores
};

inline constexpr std::string_view kNpyMagic = "\x93NUMPY";
inline constexpr Bytes kMaxNpyHeaderBytes = 128 * kKiB;
inline constexpr Bytes kShortestNpyStart = 12;  // that tells where the numbers begin

// `start` is the beginning of a file of format version 1, 2 or 3. An error completes "<the file> ...".
Result<Bytes> npy_data_offset(std::string_view start);
Result<NpyHeader> parse_npy_header(std::string_view start);

// For little-endian numbers in C order.
std::string npy_header_for(const std::vector<Index>& shape, Dtype dtype = pb::FLOAT64,
                           std::string_view note = {});

}  // namespace farsolve::client
