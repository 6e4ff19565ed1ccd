#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/directory.hpp"

// Data must outlive any minority of the workers. So while a site is cut off, the others can store an answer
// only if they are no minority themselves, and a layout with a site too large for that is refused.
namespace farsolve {

// How many workers each site has, of those that have any.
using SiteSizes = std::map<std::string, Index>;

SiteSizes site_sizes(const std::vector<Member>& workers);

// These fail with invalid, and say why, if that site is too large, or any.
Status check_site(const SiteSizes& sizes, const std::string& site);
Status check_sites(const SiteSizes& sizes);

// A running cluster changes by one worker at a time, so one with workers at only two sites has to pass
// through uneven states. It stores nothing without either site anyway, so these three let it.

// Fails with unavailable if no new job should be taken.
Status check_may_take_jobs(const SiteSizes& sizes);
// These fail with conflict if the change leaves a site too large, and has added to that.
Status check_may_join(SiteSizes before, const std::string& site);
Status check_may_leave(SiteSizes before, const std::string& site);

}  // namespace farsolve
