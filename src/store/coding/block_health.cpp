#include "store/coding/block_health.hpp"

#include <algorithm>

namespace farsolve::store {

void Placement::add(const std::string& worker, Shape shape, const Label& label) {
  if (shape.whole()) {
    copies[worker] = {label.home, label.wan_bytes, label.size};
  } else {
    fragments[worker].insert(shape);
  }
}

BlockHealth::BlockHealth(const Placement& placement, const ClusterMap& cluster_map) {
  for (const auto& [name, copy] : placement.copies) {
    if (const Member* worker = cluster_map.find(name)) add_copy(*worker, copy);
  }
  for (const auto& [name, shapes] : placement.fragments) {
    const Member* worker = cluster_map.find(name);
    if (!worker || placement.copies.contains(name)) continue;
    for (const Shape shape : shapes) add_fragment(*worker, shape);
  }
}

void BlockHealth::add_copy(const Member& worker, Placement::Copy copy) {
  holders_.insert(copy.home ? holders_.begin() : holders_.end(), &worker);
  wan_bytes_ = std::max(wan_bytes_, copy.wan_bytes);
  block_size_ = copy.size;
  has_home_ |= copy.home && !worker.draining;
}

bool BlockHealth::add_fragment(const Member& worker, Shape shape) {
  auto code = std::ranges::find(codes_, shape.needed, &Code::needed);
  if (code == codes_.end()) code = codes_.insert(code, Code{shape.needed});
  code->present.insert(shape.number);
  if (worker.draining || code->last_counted == &worker || !code->counted.insert(shape.number)) return false;
  code->last_counted = &worker;
  return true;
}

bool BlockHealth::is_readable() const {
  return !holders_.empty() ||
         std::ranges::any_of(codes_, [](const Code& code) { return code.present.size() >= code.needed; });
}

Index BlockHealth::staying_copies() const { return std::ranges::count(holders_, false, &Member::draining); }

Index BlockHealth::tolerance() const {
  Index to_spare = -1;
  for (const Code& code : codes_) to_spare = std::max(to_spare, code.counted.size() - code.needed);
  return staying_copies() + to_spare;
}

bool BlockHealth::has_its_copies(const ClusterMap& cluster_map, Purpose purpose) const {
  if (purpose == Purpose::one_copy) return staying_copies() > 0;
  if (!cluster_map.needs_two_sites(purpose))
    return staying_copies() >= std::min<Index>(2, cluster_map.width());
  std::set<std::string_view> sites;
  for (const Member* holder : holders_) {
    if (!holder->draining) sites.insert(holder->site);
  }
  return sites.size() >= 2;
}

bool BlockHealth::awaits_second_copy() const {
  const auto is_at_home = [this](const Member* holder) { return holder->site == holders_.front()->site; };
  return has_home_ && !has_fragments() && std::ranges::all_of(holders_, is_at_home);
}

std::map<int, Index> BlockHealth::codes() const {
  std::map<int, Index> counts;
  for (const Code& code : codes_) counts[code.needed] = code.counted.size();
  return counts;
}

bool BlockHealth::is_protected(const ClusterMap& cluster_map, Purpose purpose) const {
  return tolerance() >= cluster_map.tolerance_for(purpose) && has_its_copies(cluster_map, purpose);
}

bool BlockHealth::outlives_faults(const ClusterMap& cluster_map) const {
  if (tolerance() < cluster_map.wanted_tolerance() || holders_.empty()) return false;
  return has_its_copies(cluster_map) ||
         std::ranges::count(cluster_map.workers(), holders_.front()->site, &Member::site) <= tolerance();
}

bool BlockHealth::needs_repair(const ClusterMap& cluster_map, Purpose purpose) const {
  if (!is_protected(cluster_map, purpose)) return true;
  if (!needs_parity(purpose)) return false;
  const Index wanted = cluster_map.tolerance_for(purpose);
  if (tolerance() >= wanted + ceil_div(cluster_map.slack(), 2)) return false;
  if (staying_copies() >= cluster_map.width()) return false;  // nobody is left to take a fragment
  // Slack is worth filling a code's holes for, but not a whole new code.
  return std::ranges::none_of(codes_, [&](const Code& code) {
    const Index holders = staying_copies() + code.counted.size();
    return holders >= cluster_map.width() && holders - code.needed >= wanted;
  });
}

std::vector<std::string> BlockHealth::holders() const {
  std::vector<std::string> names;
  for (const Member* holder : holders_) names.push_back(holder->name);
  return names;
}

std::vector<std::string> BlockHealth::sites() const {
  std::set<std::string> sites;
  for (const Member* holder : holders_) sites.insert(holder->site);
  return {sites.begin(), sites.end()};
}

}  // namespace farsolve::store
