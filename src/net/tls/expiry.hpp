#pragma once

#include <string>

#include "core/runtime/runtime.hpp"

namespace farsolve::net::tls {

// Sends this process SIGTERM once `certificate`, if there is one, has expired. A node that ran on would keep
// its connections and its duties, though nobody new could reach it. One that has stopped is done without.
void stop_at_expiry(Runtime& loop, const std::string& certificate);

}  // namespace farsolve::net::tls
