#pragma once

#include <algorithm>
#include <set>
#include <string>

#include "core/units.hpp"

namespace farsolve {

// What works so badly that it had better be avoided. These are hints, a moment old, and workers may disagree.
struct Troubles {
  using Link = std::pair<std::string, std::string>;  // two sites, in order

  std::set<Link> bad_links;  // dead, lossy, or far slower than a way round
  std::set<std::string> flapping_sites;
  std::set<std::string> slow_disks;  // by their workers' names

  bool is_bad(const std::string& site, const std::string& other) const {
    return !bad_links.empty() && bad_links.contains(std::minmax(site, other));
  }
  Index bad_links_at(const std::string& site) const {
    return std::ranges::count(bad_links, site, &Link::first) +
           std::ranges::count(bad_links, site, &Link::second);
  }
  bool operator==(const Troubles&) const = default;
};

}  // namespace farsolve
