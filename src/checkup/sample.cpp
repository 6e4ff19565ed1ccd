#include "checkup/sample.hpp"

#include <map>

namespace farsolve::checkup {

bool is_idle(control::JobTable& jobs) {
  const control::Demand demand = jobs.demand().value();
  return demand.acknowledged.empty() &&
         std::ranges::none_of(demand.uploads, control::holds_room, &control::Upload::claim);
}

std::vector<std::vector<Member>> sample_sites(const std::vector<Member>& workers, Index most_per_site) {
  std::map<std::string, std::vector<Member>> by_site;
  for (const Member& worker : workers) {
    if (worker.live && !worker.draining) by_site[worker.site].push_back(worker);
  }
  std::vector<std::vector<Member>> sites;
  for (const auto& [name, all] : by_site) {
    const Index count = std::min(most_per_site, std::ssize(all));
    sites.emplace_back();
    // From the end, since the first machines of a site also run its voters.
    for (Index i = 0; i < count; ++i) sites.back().push_back(all[all.size() - 1 - i * all.size() / count]);
  }
  return sites;
}

double quantile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[std::min(values.size() - 1, std::size_t(fraction * double(values.size())))];
}

}  // namespace farsolve::checkup
