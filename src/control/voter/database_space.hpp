#pragma once

#include "control/voter/own_etcd.hpp"

// etcd's file never shrinks by itself. When it reaches the quota at one voter, etcd raises an alarm, and all
// of them refuse writes until somebody clears it. Calls wait in a fiber.
namespace farsolve::control {

// Shrinks a file that is nearly full, and then clears the alarms. If `at_leisure`, it also shrinks one that
// is mostly free pages. Either only if the disk has room for that. Returns whether the file has room. Throws
// Failure.
bool make_room(const OwnEtcd& etcd, Bytes quota, bool at_leisure, std::optional<Bytes> free_on_disk = {});

// Those of other members too, which may be gone. One that is still full raises its alarm again.
void clear_alarms(const OwnEtcd& etcd);

[[noreturn]] void keep_making_room(const OwnEtcd& etcd, Bytes quota,
                                   const std::function<std::optional<Bytes>()>& free_on_disk);

}  // namespace farsolve::control
