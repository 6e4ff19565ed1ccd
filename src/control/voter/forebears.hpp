#pragma once

#include <vector>

#include "control/etcd/key_value.hpp"

namespace farsolve::pb {
class Charter;
}

// An etcd cluster's forebears are the earlier ones whose commits it has, but for their last moments. Half of
// the voters' databases hand the line on. Fewer may all have been down for long, so a start from those, or
// from none, has no forebears. The line is in the charter, which every voter keeps on its disk, and the
// voters tell the workers through etcd.
namespace farsolve::control {

using Forebears = std::vector<ClusterId>;  // the latest last

// Stands for all that a release has started which kept no such line.
inline constexpr ClusterId kUnnamedForebears = ~ClusterId(0);
inline constexpr char kForebearsKey[] = "cluster/forebears";

Forebears forebears_of(const pb::Charter& charter);
// For a cluster that starts from half of the databases, given the charter that was kept with the chosen one.
Forebears forebears_after(const pb::Charter& kept);

std::string encode_forebears(ClusterId cluster, const Forebears& forebears);
// Waits in a fiber until some voter has said it.
void publish_forebears(KeyValue& etcd, ClusterId cluster, const Forebears& forebears);
// None while this cluster's voters have yet to speak.
Forebears forebears_in(const Entry& published, ClusterId cluster);

}  // namespace farsolve::control
