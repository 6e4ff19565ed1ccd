#pragma once

#include "codec/order/order.hpp"
#include "codec/order/points.hpp"

namespace farsolve::codec {

// Clusters of neighbours. The halves and quarters of each are compact too, since near tiles are split.
Order cluster(const Points& points, const Threads& threads);

}  // namespace farsolve::codec
