#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

// Matrix Market: text that lists an array column after column, or a sparse b by coordinates. These throw
// Failure.
namespace farsolve::client {

bool is_matrix_market(std::string_view start_of_text);

// Reads all of the text now, into scratch space. Memory and time are bounded by the file's size.
std::unique_ptr<RowSource> open_matrix_market(const ByteSource& file, const ArrayName& name, Wanted wanted);

// The rows of `columns` become the file's columns. Every number is read back exactly.
void write_matrix_market(const RowSource& columns, const OutputFile& file);

}  // namespace farsolve::client
