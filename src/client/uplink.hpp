#pragma once

#include "client/http/failover.hpp"

namespace farsolve::client {

// The bytes a second that this machine can hash and send to the workers, which throw them away. Takes a
// second or two, and sends little more than `enough` bytes. Throws Failure.
double measure_uplink(Failover& cluster, Bytes enough);

}  // namespace farsolve::client
