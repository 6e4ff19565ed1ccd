#pragma once

#include <atomic>

namespace farsolve::client {

// Once a host program's exit has begun OpenSSL's cleanup, no connection can be made, so no request is
// repeated.
inline std::atomic<bool> has_lost_openssl = false;

}  // namespace farsolve::client
