#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

// HDF5 and MATLAB v7.3 files, by way of the program farsolve-hdf5. These throw Failure.
namespace farsolve::client {

bool is_hdf5(const ByteSource& file);

std::unique_ptr<RowSource> open_hdf5(const ArrayName& name, Wanted wanted);

// A file is replaced whole, so this fails if it holds anything but the named dataset.
void check_replaceable(const ArrayName& name);

// MATLAB sees the rows as columns.
void write_hdf5(const RowSource& rows, const std::string& dataset, bool for_matlab, OutputFile& file);

}  // namespace farsolve::client
