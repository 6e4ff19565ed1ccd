#pragma once

#include "lab/cluster.hpp"

namespace farsolve::lab {

// Starts a keeper for the cluster, and returns the cluster's description once every worker sees a quorum and
// all the other nodes. If that fails, nothing is left running.
Json bring_up(const std::filesystem::path& folder, const ClusterSpec& spec, Seconds timeout);

// Succeeds too if the cluster is down already.
void bring_down(const std::filesystem::path& folder);

}  // namespace farsolve::lab
