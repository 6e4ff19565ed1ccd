#pragma once

#include <memory>

#include "matrix/patches/patch_reader.hpp"
#include "matrix/sources/source.hpp"

// A stored matrix with patches laid over it. Its parts are cut as the root's are, and are read where those
// lie. Their readers fetch the patches' entries once, and keep them.
namespace farsolve::matrix {

// Its order is that of its last patch, whatever the shape says. The reader must outlive it.
std::shared_ptr<const Source> patched_source(PatchReader& reader, const pb::StoredMatrix& matrix, Shape shape,
                                             const pb::PatchHolders& holders);

// After the root's parts, those that have only appended rows. They have no digest, and are given to the
// holders of the others, so that each has a second reader.
void add_appended_parts(const Shape& shape, std::vector<Part>& parts);

}  // namespace farsolve::matrix
