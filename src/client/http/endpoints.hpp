#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "client/http/login.hpp"
#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::client {

// A worker's API.
struct Endpoint {
  std::string name;
  std::string site;
  Address address;
};

// What FARSOLVE_CONFIG names. Throws Failure if it is not set.
std::string config_file();
// The [[endpoints]] tables of a client's TOML file: at least one.
Result<std::vector<Endpoint>> read_endpoints(const std::filesystem::path& file);
// Its `ca` and `token`, and what it says of the office's network.
Result<Login> read_login(const std::filesystem::path& file);

}  // namespace farsolve::client
