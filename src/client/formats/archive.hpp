#pragma once

#include <memory>

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"

namespace farsolve::client {

enum class Archive { npz, mat };  // the second is a MAT-file of versions 5 to 7

// The array that is named, or else the only one that can be what is wanted, as a .npy file in scratch space.
// The program farsolve-hdf5 unpacks it. Throws Failure.
std::shared_ptr<const ByteSource> unpack(const InputFile& file, Archive kind, const ArrayName& name,
                                         Wanted wanted, Index columns);

}  // namespace farsolve::client
