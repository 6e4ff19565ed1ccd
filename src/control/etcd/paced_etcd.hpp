#pragma once

#include <functional>
#include <memory>

#include "control/etcd/key_value.hpp"

namespace farsolve::control {

// Voters answer in the order of arrival. So a crowd's calls must wait at its workers, or the looks and
// heartbeats behind them time out, and the cluster takes itself to have no quorum.
//
// While set_crowded() says so, which goes no further than this layer, a worker has only its share of a
// thousand calls under way, and rests between them when the voters are slow. Calls that wait for their turn
// fail when one before them does. `workers` gives the size of the cluster.
std::unique_ptr<KeyValue> paced(KeyValue& etcd, std::function<Index()> workers);

}  // namespace farsolve::control
