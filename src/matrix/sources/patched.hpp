#pragma once

#include <memory>

#include "matrix/patches/patch_reader.hpp"
#include "matrix/sources/source.hpp"

// A matrix with patches laid over it. Its parts are cut as the root's are, and are read where those
// lie. Their readers fetch the patches' entries once, and keep them.
namespace farsolve::matrix {

// The root may be any source. The order is that of the last patch. The reader must outlive it.
std::shared_ptr<const Source> patched_source(std::shared_ptr<const Source> root, PatchReader& reader,
                                             const pb::StoredMatrix& matrix, const pb::PatchHolders& holders);

// After the root's parts, those that have only appended rows. They have no digest, and are given to the
// holders of the others, so that each has a second reader.
void add_appended_parts(const Shape& shape, std::vector<Part>& parts);

}  // namespace farsolve::matrix
