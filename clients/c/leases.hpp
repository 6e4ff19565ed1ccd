#pragma once

#include "client/http/failover.hpp"

// The factored matrices that this process has given no name. Nobody else can free them, so each is pinned for
// a time that a thread renews while the process lives. They are deleted when it exits, and expire if it
// crashes. A forked child has none of its parent's.
namespace farsolve::c_library {

using Connect = std::function<std::shared_ptr<client::Failover>()>;

// The job need not exist yet. Does nothing if it has a lease already. Throws Failure.
void take_lease(const std::string& id, const std::string& keep, const Connect& connect);
// Deletes the job, and waits a few seconds at most for that. Returns whether it had a lease.
bool end_lease(const std::string& id);

}  // namespace farsolve::c_library
