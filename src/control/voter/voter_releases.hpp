#pragma once

#include <map>

#include "control/etcd/key_value.hpp"
#include "farsolve/control.pb.h"

// Voters serve no API, so they tell etcd which release they run, and learn the cluster's format from it.
namespace farsolve::control {

// Waits in a fiber until this voter's folder has the newest format, and etcd knows so.
void follow_format(KeyValue& etcd, const std::string& voter);

// A hint, by name, with former voters too. Empty if etcd does not answer soon.
std::map<std::string, pb::VoterRelease> voter_releases(KeyValue& etcd);

}  // namespace farsolve::control
