#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// CSV and other tables of text. Nothing is guessed: the file is read with every delimiter and decimal mark
// that its name allows, and is taken only if all plausible readings give the same numbers. They are put
// into scratch space now. `columns` is how many a share of rows must have, or 0. Throws Failure.
std::unique_ptr<RowSource> open_table(const ByteSource& file, const ArrayName& name, Wanted wanted,
                                      Index columns);

}  // namespace farsolve::client
