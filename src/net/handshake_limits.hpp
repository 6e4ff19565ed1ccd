#pragma once

#include "core/units.hpp"

namespace farsolve::net {

// Of connections that have not yet shown a certificate.
struct HandshakeLimits {
  Seconds handshake{15};      // a first packet can take seconds, and either end may be paused
  Index most_waiting = 2048;  // every worker of a large cluster may call at once, twice
};

}  // namespace farsolve::net
