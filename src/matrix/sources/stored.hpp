#pragma once

#include <memory>

#include "matrix/sources/source.hpp"
#include "store/store.hpp"

// A matrix that was uploaded: block p of its bucket is part p.
namespace farsolve::matrix {

// Gives the holders that a part has by now, and may wait until it has one. Throws Failure.
using FindHolders = std::function<std::vector<std::string>(const Part&)>;

// The store must outlive it. `find_holders` is asked about the parts that are not on this disk.
std::shared_ptr<const Source> stored_source(store::Store& store, Shape shape, FindHolders find_holders = {});

// All its parts, with their holders among `workers`. Waits in a fiber, and throws Failure.
std::vector<Part> locate_stored(store::Store& store, const pb::StoredMatrix& matrix, Index n,
                                const std::vector<std::string>& workers);

}  // namespace farsolve::matrix
