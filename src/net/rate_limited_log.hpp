#pragma once

#include <string>

#include "core/units.hpp"

namespace farsolve::net {

// Logs a warning that outsiders can provoke at will: the same one once a minute, and only some dozens in all.
void warn_rate_limited(Instant now, const std::string& sentence);

}  // namespace farsolve::net
