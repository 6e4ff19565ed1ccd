#include "client/http/endpoints.hpp"

#include <toml++/toml.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <map>

namespace farsolve::client {
namespace {

// The keys of each table. `init` notes its plan in the admin's file, and once noted absent workers.
const std::map<std::string, std::vector<std::string_view>> kKeys = {
    {"", {"ca", "token", "proxy", "max_upload_mbit", "endpoints", "plan", "absent_workers"}},
    {"endpoints", {"name", "site", "address", "server_name"}},
    {"plan", {"counted_founding_workers", "nodes"}},
    {"plan.nodes", {"role", "name", "host", "data_dir", "settings"}},
    {"absent_workers", {"name", "host"}}};

// A key that is ignored may be the proxy. TOML gives each key to the last table above it.
Status check_keys(const toml::node& node, const std::string& path, const std::string& file) {
  if (const toml::array* tables = node.as_array()) {
    for (const toml::node& table : *tables) {
      if (const Status checked = check_keys(table, path, file); !checked) return checked;
    }
  }
  if (!node.is_table() || !kKeys.contains(path)) return {};
  for (const auto& [key, value] : *node.as_table()) {
    const auto is_in = [&](const std::string& table) {
      return std::ranges::count(kKeys.at(table), key.str()) > 0;
    };
    if (!is_in(path)) {
      return error(Code::invalid, "{:?} on line {} of {} {}", key.str(), key.source().begin.line, file,
                   is_in("") ? "must come before the first [[endpoints]] or other table, at the top"
                   : is_in("endpoints")
                       ? "belongs to one of the [[endpoints]]"
                       : "is unknown; the keys are ca, token, proxy and max_upload_mbit, and in "
                         "[[endpoints]] name, site, address and server_name");
    }
    const std::string inner = path + (path.empty() ? "" : ".") + std::string(key.str());
    if (const Status checked = check_keys(value, inner, file); !checked) return checked;
  }
  return {};
}

Result<toml::table> parse(const std::filesystem::path& file) {
  // The parser does not say why it cannot open a file.
  if (::access(file.c_str(), R_OK) != 0)
    return error(Code::invalid, "cannot read {}: {}", file.string(), std::strerror(errno));
  try {
    toml::table document = toml::parse_file(file.string());
    if (const Status keys = check_keys(document, "", file.string()); !keys) return keys.error();
    return document;
  } catch (const toml::parse_error& problem) {
    return error(Code::invalid, "cannot read {}: {}", file.string(), problem.description());
  }
}

// A cap under this would starve requests until the workers gave them up.
constexpr double kLeastMbit = 1;

Result<Office> office_in(const toml::table& document, const std::string& file) {
  Office office;
  if (const toml::node_view url = document["proxy"]) {
    const Result<Proxy> proxy = Proxy::parse(url.value_or(""));
    if (!proxy) return error(Code::invalid, "the `proxy` in {}: {}", file, proxy.error().message);
    office.proxy = proxy.value();
  }
  if (const toml::node_view cap = document["max_upload_mbit"]) {
    const double mbit = cap.is_number() ? cap.value_or(0.0) : 0;
    if (!(mbit >= kLeastMbit))
      return error(Code::invalid, "`max_upload_mbit` in {} must be a number from {}", file, kLeastMbit);
    office.cap = std::make_shared<RateCap>(mbit * 1e6 / 8);
  }
  const toml::array* const tables = document["endpoints"].as_array();
  for (std::size_t i = 0; tables && i < tables->size(); ++i) {
    const toml::node_view table((*tables)[i]);
    if (!table["server_name"]) continue;
    const std::string name = table["server_name"].value_or("");
    if (name.empty() || name.starts_with('.') || std::ranges::count(name, ':') == 1)
      return error(Code::invalid, "a `server_name` in {} must be a host's name or address, with no port",
                   file);
    office.server_names[table["address"].value_or("")] = name;
  }
  return office;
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
  const Result<Office> office = office_in(document, file.string());
  if (!office) return office.error();
  return Login{tls.value(), document["token"].value_or(""), office.value()};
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
