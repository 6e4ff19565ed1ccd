#pragma once

#include <memory>

#include "core/api/parts.hpp"
#include "matrix/sources/source.hpp"
#include "store/store.hpp"

// A matrix that was uploaded raw.
namespace farsolve::matrix {

// Gives the holders that a part has by now, and may wait until it has one. Throws Failure.
using FindHolders = std::function<std::vector<std::string>(const Part&)>;

// The store must outlive it. `find_holders` is asked about the parts that are not on this disk.
std::shared_ptr<const Source> stored_source(store::Store& store, Shape shape, FindHolders find_holders = {});

// The numbers of one part, from that block. Waits in a fiber.
Result<Buffer> read_part(store::Store& store, const MatrixParts& parts, const store::BlockId& block,
                         const std::vector<std::string>& holders = {});

// All the blocks of a matrix, raw or coded, with their holders among `workers`. Waits in a fiber, and throws
// Failure.
std::vector<Part> locate_stored(store::Store& store, const pb::StoredMatrix& matrix, Index n,
                                const std::vector<std::string>& workers, bool in_haste = false);

}  // namespace farsolve::matrix
