#pragma once

#include <functional>

#include "core/buffer.hpp"
#include "core/runtime/fiber.hpp"

namespace farsolve::job {

// A hedged request. The bodies start `stagger` apart, or sooner if all before have failed, and run until one
// returns. Fails as the last does, if all fail.
Result<Buffer> hedged_request(Index count, Seconds stagger, const std::function<Buffer(Index)>& body);

}  // namespace farsolve::job
