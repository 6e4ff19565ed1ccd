#pragma once

#include <memory>

#include "matrix/sources/source.hpp"
#include "store/store.hpp"

// A matrix that was uploaded: block p of its bucket is part p.
namespace farsolve::matrix {

// The store must outlive it.
std::shared_ptr<const Source> stored_source(store::Store& store, Shape shape);

// All its parts, with their holders among `workers`. Waits in a fiber, and throws Failure.
std::vector<Part> locate_stored(store::Store& store, const pb::StoredMatrix& matrix, Index n,
                                const std::vector<std::string>& workers);

}  // namespace farsolve::matrix
