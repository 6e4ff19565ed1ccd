#pragma once

#include <vector>

#include "client/formats/encoding.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Entries that lie end to end.
struct FlatArray {
  Encoding encoding;
  std::vector<Index> shape;
  bool by_columns = false;
  Bytes offset = 0;
};

// Throws Failure unless the file holds such a vector or matrix.
std::unique_ptr<RowSource> open_flat(std::shared_ptr<const ByteSource> file, const FlatArray& array);

}  // namespace farsolve::client
