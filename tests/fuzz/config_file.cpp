// A node's file, a client's file, an inventory and a --set, with the certificates and keys in them.
#include <unistd.h>

#include "client/http/endpoints.hpp"
#include "core/config.hpp"
#include "lab/inventory.hpp"
#include "tests/fuzz/support/input.hpp"

namespace farsolve::fuzz {
namespace {

void try_node_file(const std::filesystem::path& file) {
  const auto config = read_node_config(file);
  if (!config) return;
  std::ignore = capture([&] { net::tls::Context::between_nodes(config->tls); });
  const std::string written = to_toml(config.value());
  require(to_toml(read_node_config(file_with(written)).value()) == written,
          "a node's file survives rewriting");
}

void try_inventory(const std::filesystem::path& file) {
  const auto folder = std::filesystem::temp_directory_path() / fmt::format("farsolve-fuzz-{}", ::getpid());
  std::ignore = capture([&] { lab::write_cluster_files({file, folder}); });
  remove_all(folder);
}

}  // namespace

void try_input(std::string_view input) {
  Settings settings;
  std::ignore = apply_setting(settings, std::string(input));
  const std::filesystem::path file = file_with(input);
  std::ignore = client::read_endpoints(file);
  std::ignore = client::read_login(file);
  try_inventory(file);
  try_node_file(file);
}

}  // namespace farsolve::fuzz
