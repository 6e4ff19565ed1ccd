#pragma once

#include "clients/c/calls/call.hpp"

namespace farsolve::c_library {

// Does what the request's "do" names, and returns the reply. Throws Failure.
Json carry_out(Call& call, const Json& request);

}  // namespace farsolve::c_library
