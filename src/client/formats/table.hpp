#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// CSV and other tables of text. These rules hold for every role and order:
//  1. Lines and cells are split by one grammar, RFC 4180's (records.hpp).
//  2. The file is read with every delimiter and decimal mark that its name allows, and is taken only if all
//     plausible readings give the same numbers.
//  3. Where n fixes the number of lines or of columns, one too many or too few shows in the shape. Along any
//     other side, nothing that may be data is passed over, and nothing that may be a heading or a label is
//     read, unless skip= or columns= says so.
// A refusal names the option that settles it. The numbers are put into scratch space now. `columns` is how
// many a share or a patch must have, or 0. Throws Failure.
std::unique_ptr<RowSource> open_table(const ByteSource& file, const ArrayName& name, Wanted wanted,
                                      Index columns);

}  // namespace farsolve::client
