#pragma once

#include <map>
#include <unordered_map>

#include "core/directory.hpp"

namespace farsolve::net {

// Chooses the worker at a third site through which this one reaches the far end of a bad link. Each sender
// has its own order of preference, which spreads the load. No I/O.
class Relays {
 public:
  void set_workers(const Member& self, const std::vector<Member>& workers);
  void set_troubles(const Troubles& troubles) { troubles_ = troubles; }

  // Null unless a worker at another site has this address.
  const std::string* far_site_of(const Address& address) const;
  bool is_bad(const std::string& site) const { return troubles_.is_bad(self_.site, site); }
  // Empty if there is none. It stays the same while it can.
  Address towards(const std::string& site, Instant now);
  void shun(const Address& relay, Instant now);

 private:
  struct Candidate {
    std::string site;
    bool live = false;
    bool is_spared = false;
  };

  bool leads_to(const std::string& third, const std::string& site) const;
  bool can_relay(const Address& relay, const std::string& site, Instant now) const;

  Member self_;
  std::unordered_map<Address, Candidate> far_;
  std::set<std::string> sites_;  // with live workers
  Troubles troubles_;
  std::map<std::string, Address> chosen_;  // by site
  std::map<Address, Instant> shunned_until_;
};

}  // namespace farsolve::net
