#pragma once

#include <string>

#include "client/http/office.hpp"
#include "net/tls/context.hpp"

namespace farsolve::client {

// How a client tells its cluster from an impostor, and says who it is. Either may be empty.
struct Login {
  net::tls::Context tls;
  std::string token;
  Office office = {};  // and how it gets there
};

}  // namespace farsolve::client
