#pragma once

#include "client/formats/array_name.hpp"
#include "client/rows/files.hpp"
#include "client/rows/row_source.hpp"

namespace farsolve::client {

using OpenNpy = std::unique_ptr<RowSource>(std::shared_ptr<const ByteSource>);

// A b from scipy.sparse.save_npz. Throws Failure.
std::unique_ptr<RowSource> open_scipy_sparse(const InputFile& file, const ArrayName& name, Wanted wanted,
                                             OpenNpy& open_npy);

}  // namespace farsolve::client
