#include "client/endpoints.hpp"

#include <toml++/toml.h>

namespace farsolve::client {

Result<std::vector<Endpoint>> read_endpoints(const std::filesystem::path& file) {
  toml::table document;
  try {
    document = toml::parse_file(file.string());
  } catch (const toml::parse_error& problem) {
    return error(Code::invalid, "cannot read {}: {}", file.string(), problem.description());
  }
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
