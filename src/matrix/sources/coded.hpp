#pragma once

#include "matrix/sources/stored.hpp"

// A matrix that was uploaded in slabs. Its parts are its strips, and it is best read by tiles: whole rows
// cost a decoding of their strip for every few dozen.
namespace farsolve::matrix {

// The shape is the cut's. The store must outlive it. It keeps up to `room` bytes of slabs that are not on
// this disk, and has as many for whole rows. Each part that is being read takes three slabs more, and each
// thread one tile.
std::shared_ptr<const Source> coded_source(store::Store& store, Shape shape,
                                           std::shared_ptr<const codec::Cut> cut, Bytes room,
                                           FindHolders find_holders = {});

}  // namespace farsolve::matrix
