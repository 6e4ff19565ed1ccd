#pragma once

#include "store/local/local_store.hpp"
#include "store/repair/maintenance_throttle.hpp"

namespace farsolve::store {

// Reads every piece, slowly and for ever, so that damage is found while it can still be repaired. After a
// restart it goes on where it was.
[[noreturn]] void scrub(LocalStore& local_store, Disk& disk, const MaintenanceThrottle& pace);

}  // namespace farsolve::store
