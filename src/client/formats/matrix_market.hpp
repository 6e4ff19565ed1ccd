#pragma once

#include <memory>

#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

// Matrix Market's array format: text, column after column. These throw Failure.
namespace farsolve::client {

inline constexpr std::string_view kMatrixMarketBanner = "%%MatrixMarket";

// Reads all of the text now, into scratch space. Memory and time are bounded by the file's size.
std::unique_ptr<RowSource> open_matrix_market(const ByteSource& file);

// The rows of `columns` become the file's columns. Every number is read back exactly.
void write_matrix_market(const RowSource& columns, const OutputFile& file);

}  // namespace farsolve::client
