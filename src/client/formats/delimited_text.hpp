#pragma once

#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// A line for each row, with every digit. A complex entry is written as 1.5-2j.
void write_delimited_text(const RowSource& rows, char separator, const OutputFile& file);

}  // namespace farsolve::client
