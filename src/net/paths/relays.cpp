#include "net/paths/relays.hpp"

#include <optional>

namespace farsolve::net {

void Relays::set_workers(const Member& self, const std::vector<Member>& workers) {
  self_ = self;
  far_.clear(), sites_.clear();
  for (const Member& worker : workers) {
    if (worker.live) sites_.insert(worker.site);
    if (worker.site != self.site && worker.address != self.address && !far_[worker.address].live)
      far_[worker.address] = {worker.site, worker.live, worker.draining || worker.shares_core_with_voter};
  }
}

const std::string* Relays::far_site_of(const Address& address) const {
  const auto found = far_.find(address);
  return found == far_.end() ? nullptr : &found->second.site;
}

bool Relays::leads_to(const std::string& third, const std::string& site) const {
  return third != site && third != self_.site && !is_bad(third) && !troubles_.is_bad(third, site);
}

bool Relays::can_relay(const Address& relay, const std::string& site, Instant now) const {
  const auto found = far_.find(relay);
  if (found == far_.end() || !found->second.live || !leads_to(found->second.site, site)) return false;
  const auto shunned = shunned_until_.find(relay);
  return shunned == shunned_until_.end() || shunned->second <= now;
}

Address Relays::towards(const std::string& site, Instant now) {
  Address& chosen = chosen_[site];
  if (can_relay(chosen, site, now)) return chosen;
  chosen.clear();
  // Or each peer at a site that is cut off would cost a search.
  if (std::ranges::none_of(sites_, [&](const std::string& third) { return leads_to(third, site); }))
    return chosen;
  std::optional<std::pair<bool, std::size_t>> best;
  for (const auto& [address, candidate] : far_) {
    if (!can_relay(address, site, now)) continue;
    const std::pair rank(candidate.is_spared, std::hash<std::string>()(self_.name + address));
    if (!best || rank < *best) best = rank, chosen = address;
  }
  return chosen;
}

void Relays::shun(const Address& relay, Instant now) {
  constexpr Seconds kShunFor{8};  // by then a dead one is listed as down
  shunned_until_[relay] = now + kShunFor;
}

}  // namespace farsolve::net
