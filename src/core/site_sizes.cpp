#include "core/site_sizes.hpp"

namespace farsolve {
namespace {

bool has_site_to_spare(const SiteSizes& sizes) { return sizes.size() > 2; }

}  // namespace

SiteSizes site_sizes(const std::vector<Member>& workers) {
  SiteSizes sizes;
  for (const Member& worker : workers) ++sizes[worker.site];
  return sizes;
}

Status check_site(const SiteSizes& sizes, const std::string& site) {
  if (sizes.size() < 2) return {};  // no job is taken there at all
  Index all = 0;
  for (const auto& [name, size] : sizes) all += size;
  const Index least = (all - 1) / 2 + 1;
  if (!sizes.contains(site) || all - sizes.at(site) >= least) return {};
  return error(
      Code::invalid,
      "site {} has too many of the workers, {} of {}: it takes {} to store an answer safely, so none "
      "could be stored while that site is cut off; give it fewer workers, or the other sites more",
      site, sizes.at(site), all, least);
}

Status check_sites(const SiteSizes& sizes) {
  for (const auto& [site, size] : sizes) {
    if (const Status fits = check_site(sizes, site); !fits) return fits;
  }
  return {};
}

Status check_may_take_jobs(const SiteSizes& sizes) {
  const Status fits = has_site_to_spare(sizes) ? check_sites(sizes) : Status();
  return fits ? fits : error(Code::unavailable, "no new job is taken, since {}", fits.error().message);
}

Status check_may_join(SiteSizes before, const std::string& site) {
  ++before[site];
  const Status fits = has_site_to_spare(before) ? check_site(before, site) : Status();
  return fits ? fits : error(Code::conflict, "with this worker, {}", fits.error().message);
}

Status check_may_leave(SiteSizes before, const std::string& site) {
  if (!has_site_to_spare(before)) return {};
  if (--before[site] <= 0) before.erase(site);
  for (const auto& [other, size] : before) {
    if (const Status fits = check_site(before, other); !fits && other != site)
      return error(Code::conflict, "without this worker, {}", fits.error().message);
  }
  return {};
}

}  // namespace farsolve
