#pragma once

#include "control/etcd/key_value.hpp"

// A worker's file may be from before the sites were changed, so the voters tell etcd which there are.
namespace farsolve::control {

inline constexpr char kSitesKey[] = "cluster/sites";

// Waits in a fiber until etcd has them.
void publish_sites(KeyValue& etcd, const std::vector<std::string>& sites);

// Given the entry at kSitesKey. False if there is none.
bool lacks_site(const Entry& published, const std::string& site);

}  // namespace farsolve::control
