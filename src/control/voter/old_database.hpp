#pragma once

#include "control/etcd/etcd_transport.hpp"
#include "control/voter/voter_files.hpp"
#include "core/runtime/event_loop.hpp"

namespace farsolve::control {

// Brings the old database up to the end of its log, and reads a copy of it. Both go through an etcd that is a
// cluster by itself, and that no worker can find. Waits in a fiber.
std::unique_ptr<MemberHost::OldDatabase> open_in_private(EventLoop& loop, VoterFiles& files,
                                                         const VoterConfig& self, const Credentials& own);

}  // namespace farsolve::control
