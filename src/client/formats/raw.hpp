#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// Throws Failure if the file is in some format, or is text from `offset` on.
void check_is_raw(const ByteSource& file, Bytes offset = 0);

// Numbers without a header, bare or in Fortran's records. Only the shape is ever inferred, since a wrong
// dtype or order would still give a system that can be solved. Throws Failure.
std::unique_ptr<RowSource> open_raw(std::shared_ptr<const ByteSource> file, const ArrayName& name,
                                    Wanted wanted, Index columns = 0);

}  // namespace farsolve::client
