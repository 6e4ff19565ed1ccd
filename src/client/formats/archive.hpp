#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"

namespace farsolve::client {

enum class Archive { npz, mat };  // the second is a MAT-file of versions 5 to 7

// Its arrays are then the parts of one. Throws Failure.
bool is_scipy_sparse(const InputFile& npz);
// The array that is named, or else the only one that can be what is wanted, as a .npy file in scratch space.
// The program farsolve-hdf5 unpacks it. Throws Failure.
std::shared_ptr<const ByteSource> unpack(const InputFile& file, Archive kind, const ArrayName& name,
                                         Wanted wanted, Index columns);

// Turns a draft that is a whole .npy file into an archive of that one array.
void pack_as_npz(OutputFile& file, const std::string& name);
// Throws Failure if the file has anything that such an archive would not replace.
void check_npz_holds_only(const InputFile& file, const std::string& name);

}  // namespace farsolve::client
