#include "client/http/endpoints.hpp"

#include <toml++/toml.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

namespace farsolve::client {
namespace {

Result<toml::table> parse(const std::filesystem::path& file) {
  // The parser does not say why it cannot open a file.
  if (::access(file.c_str(), R_OK) != 0)
    return error(Code::invalid, "cannot read {}: {}", file.string(), std::strerror(errno));
  try {
    return toml::table(toml::parse_file(file.string()));
  } catch (const toml::parse_error& problem) {
    return error(Code::invalid, "cannot read {}: {}", file.string(), problem.description());
  }
}

}  // namespace

std::string config_file() {
  const char* file = std::getenv("FARSOLVE_CONFIG");
  if (file && *file) return file;
  throw Failure(
      error(Code::invalid, "set FARSOLVE_CONFIG to the client.toml that names the cluster's endpoints"));
}

Result<Login> read_login(const std::filesystem::path& file) {
  const Result<toml::table> parsed = parse(file);
  if (!parsed) return parsed.error();
  const toml::table& document = parsed.value();
  const auto tls = capture([&] { return net::tls::Context::for_client(document["ca"].value_or("")); });
  if (!tls) return error(Code::invalid, "the `ca` in {}: {}", file.string(), tls.error().message);
  return Login{tls.value(), document["token"].value_or("")};
}

Result<std::vector<Endpoint>> read_endpoints(const std::filesystem::path& file) {
  const Result<toml::table> parsed = parse(file);
  if (!parsed) return parsed.error();
  const toml::table& document = parsed.value();
  const toml::array* tables = document["endpoints"].as_array();
  if (!tables || tables->empty()) return error(Code::invalid, "{} has no [[endpoints]]", file.string());

  std::vector<Endpoint> endpoints;
  for (const toml::node& node : *tables) {
    const toml::node_view table(node);
    const std::string address = table["address"].value_or("");
    if (address.find(':') == address.npos) {
      return error(Code::invalid, "every endpoint in {} needs address = \"host:port\"", file.string());
    }
    endpoints.push_back({table["name"].value_or(address), table["site"].value_or(""), address});
  }
  return endpoints;
}

}  // namespace farsolve::client
