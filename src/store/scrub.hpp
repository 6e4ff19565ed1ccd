#pragma once

#include "store/shelf.hpp"
#include "store/upkeep_pace.hpp"

namespace farsolve::store {

// Reads every piece, slowly and for ever, so that damage is found while it can still be repaired.
[[noreturn]] void scrub(Shelf& shelf, const UpkeepPace& pace);

}  // namespace farsolve::store
