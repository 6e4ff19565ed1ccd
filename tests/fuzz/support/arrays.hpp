#pragma once

#include <memory>
#include <vector>

#include "client/rows/row_source.hpp"
#include "core/error.hpp"

namespace farsolve::fuzz {

// The first, the middle and the last.
inline void read_some_rows(const Result<std::unique_ptr<client::RowSource>>& opened) {
  if (!opened) return;
  const client::RowSource& rows = *opened.value();
  require(rows.rows() > 0 && rows.cols() > 0, "an array that opens is not empty");
  std::vector<double> row(rows.numbers_per_row());
  for (const Index i : {Index(0), rows.rows() / 2, rows.rows() - 1})
    std::ignore = capture([&] { rows.read(i, row); });
}

}  // namespace farsolve::fuzz
