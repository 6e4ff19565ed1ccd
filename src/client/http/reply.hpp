#pragma once

#include "client/http/connection.hpp"
#include "client/http/json.hpp"

namespace farsolve::client {

// Bytes that are not UTF-8, as a command line may hold, are replaced.
std::string encode(const Json& document, int indent = -1);

Error unexpected_reply();

// The reply's document, which is an object, or the service's error.
Result<Json> decode(const Reply& reply);
// The same for /v1/health, whose fields are then of the right types: it is read where nothing may throw.
Result<Json> decode_health(const Reply& reply);

}  // namespace farsolve::client
