#pragma once

#include <memory>
#include <optional>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

// What the `chosen` records of an unformatted sequential file hold, or all of them, end to end. Null if the
// file is not made of records. Throws Failure unless those that are not empty are equally long, since they
// would then be several things.
std::shared_ptr<const ByteSource> fortran_records(std::shared_ptr<const ByteSource> file, bool big_endian,
                                                  std::optional<Counted> chosen);

// All the rows, as one record.
void write_fortran_record(const RowSource& rows, const OutputFile& file);

}  // namespace farsolve::client
