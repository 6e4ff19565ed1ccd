#pragma once

#include <string>

#include "client/rows/row_source.hpp"
#include "client/upload/fingerprint.hpp"

namespace farsolve::client {

// Consecutive entries of A, of b or of a patch.
struct Part {
  std::string kind;  // matrix, rhs or patch, as in the API's paths
  Index index;
  Dtype dtype;
  const RowSource* source = nullptr;
  Index first_row = 0;  // of the whole array, at which `source` begins
  Index first = 0;      // entry of the whole array
  Index count = 0;
  bool is_piece = false;            // it is only some of that part's rows
  std::string sha256 = {};          // once it has been read. Of a slab, its sum
  Fingerprint::Sum terms = {};      // likewise, if it is of an A that has only this sender
  const char* side = nullptr;       // of a patch: R or C
  std::string waypoints = {};       // of its digest, until it is sent
  std::string sha256_of_slab = {};  // of its bytes

  const char* array_name() const { return side ? side : kind == "rhs" ? "b" : "A"; }
  Bytes size() const { return count * entry_bytes(dtype); }
  // Those of its source that it touches. A part of b may begin and end inside a row.
  RowRange rows() const {
    return {first / source->cols() - first_row, ceil_div(first + count, source->cols()) - first_row};
  }
};

}  // namespace farsolve::client
