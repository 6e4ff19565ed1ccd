#pragma once

#include <string>

#include "net/tls/context.hpp"

namespace farsolve::client {

// How a client tells its cluster from an impostor, and says who it is. Either may be empty.
struct Login {
  net::tls::Context tls;
  std::string token;
};

}  // namespace farsolve::client
