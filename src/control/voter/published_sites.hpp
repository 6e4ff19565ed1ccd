#pragma once

#include "control/etcd/key_value.hpp"

// A worker's file may be from before the sites were changed, so the voters tell etcd which there are.
namespace farsolve::control {

inline constexpr char kSitesKey[] = "cluster/sites";

// Waits in a fiber until etcd has them.
void publish_sites(KeyValue& etcd, const std::vector<std::string>& sites);

// Given the entry at kSitesKey. False if there is none.
bool lacks_site(const Entry& published, const std::string& site);

// Voters of data format 4 put line breaks between the sites, and later ones tabs. Those two cannot serve side
// by side, so only the workers that match the voters take part: the earlier ones find no site among the tabs.
bool is_from_earlier_voters(const Entry& published);

}  // namespace farsolve::control
