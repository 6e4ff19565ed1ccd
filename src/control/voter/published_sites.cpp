#include "control/voter/published_sites.hpp"

#include <fmt/ranges.h>

#include "core/runtime/fiber.hpp"

namespace farsolve::control {

void publish_sites(KeyValue& etcd, const std::vector<std::string>& sites) {
  constexpr Seconds kRetry{0.5};
  const Transaction note{.puts = {{kSitesKey, fmt::format("\t{}\t", fmt::join(sites, "\t"))}}};
  while (!etcd.commit(note)) sleep_for(kRetry);
}

bool lacks_site(const Entry& published, const std::string& site) {
  return published.modified != 0 && published.value.find("\t" + site + "\t") == std::string::npos;
}

bool is_from_earlier_voters(const Entry& published) { return published.value.starts_with('\n'); }

}  // namespace farsolve::control
