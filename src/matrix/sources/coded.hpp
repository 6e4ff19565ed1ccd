#pragma once

#include "matrix/sources/stored.hpp"

// A matrix that was uploaded in slabs. Its parts are its strips, and are read only by tiles.
namespace farsolve::matrix {

// The shape is the cut's, and the store must outlive it. It keeps up to `room` bytes of slabs that are not on
// this disk, as the ledger allows. Beyond that, it holds three slabs of each part that is being read, and one
// tile for each thread.
std::shared_ptr<const Source> coded_source(store::Store& store, Shape shape,
                                           std::shared_ptr<const codec::Cut> cut, Bytes room,
                                           FindHolders find_holders = {});

}  // namespace farsolve::matrix
