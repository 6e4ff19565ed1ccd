#pragma once

#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"
#include "core/digest.hpp"

namespace farsolve::client {

// The SHA-256, in hex, of `prefix` and then of the numbers, row after row.
inline std::string digest_of_rows(const RowSource& source, std::string_view prefix = {}) {
  RunningDigest digest;
  digest.add(prefix);
  const Index width = source.numbers_per_row(), height = ceil_div(kMiB, width);
  std::vector<double> rows;
  for (Index top = 0; top < source.rows(); top += height) {
    rows.resize(std::min(height, source.rows() - top) * width);
    source.read(top, rows);
    digest.add(bytes_of(rows));
  }
  return to_hex(digest.finish());
}

}  // namespace farsolve::client
