#pragma once

#include <chrono>
#include <map>

#include "control/etcd/key_value.hpp"
#include "core/config.hpp"

// Voters serve no API, so they tell etcd when their certificates expire, and workers show it.
namespace farsolve::control {

using VoterExpiries = std::map<std::string, double>;  // Unix times, by name

// Waits in a fiber until etcd has it.
void publish_expiry(KeyValue& etcd, const std::string& voter, std::chrono::sys_seconds expiry);

// A hint, of these voters: etcd still has those of former ones. Empty if it does not answer.
VoterExpiries voter_expiries(KeyValue& etcd, const std::vector<VoterConfig>& voters);

}  // namespace farsolve::control
