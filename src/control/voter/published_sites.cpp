#include "control/voter/published_sites.hpp"

#include <fmt/ranges.h>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void publish_sites(KeyValue& etcd, const std::vector<std::string>& sites) {
  constexpr Seconds kRetry{0.5};
  const Transaction note{.puts = {{kSitesKey, fmt::format("\n{}\n", fmt::join(sites, "\n"))}}};
  while (!etcd.commit(note)) sleep_for(kRetry);
}

bool lacks_site(const Entry& published, const std::string& site) {
  return published.modified != 0 && published.value.find("\n" + site + "\n") == std::string::npos;
}

}  // namespace farsolve::control
