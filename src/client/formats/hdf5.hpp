#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

// HDF5 and MATLAB v7.3 files, by way of the program farsolve-hdf5. These throw Failure.
namespace farsolve::client {

bool is_hdf5(const ByteSource& file);

std::unique_ptr<RowSource> open_hdf5(std::shared_ptr<const InputFile> file, const ArrayName& name,
                                     Wanted wanted, Index columns = 0);

// Fails if farsolve-hdf5 is missing. `file` is for messages.
void check_helper(const std::string& file);

// A file is replaced whole, so this fails if it holds anything but that dataset. From now on, and while it is
// open here, the HDF5 library of other programs cannot open it for writing.
void check_holds_only(const InputFile& file, const std::string& dataset);

// MATLAB sees the rows as columns.
void write_hdf5(const RowSource& rows, const std::string& dataset, bool for_matlab, OutputFile& file);

}  // namespace farsolve::client
