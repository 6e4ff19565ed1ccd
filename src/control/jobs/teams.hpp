#pragma once

#include <map>
#include <string>

#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// By worker, on how many teams of uploads and unfinished jobs it is. Only a hint. Throws Failure.
std::map<std::string, Index> count_teams(KeyValue& etcd);

}  // namespace farsolve::control
