#pragma once

#include "control/etcd/key_value.hpp"

// A cluster that starts from the databases of under half of the voters may lack any number of commits: those
// voters may all have been down for long. Only the voters know that, so they tell the workers through etcd.
namespace farsolve::control {

// The id of the latest cluster whose voters have spoken.
inline constexpr char kSeedJudgedKey[] = "cluster/seed-judged";
// Exists from such a start, through any later ones, until the workers have founded a generation.
inline constexpr char kSeedMayBeStaleKey[] = "cluster/seed-may-be-stale";

// Waits in a fiber until some voter has said it for this cluster.
void publish_seed(KeyValue& etcd, bool may_be_stale);

// Given the entries at the two keys. True also while the voters have yet to speak.
bool seed_may_be_stale(const Entry& judged, const Entry& stale, ClusterId cluster);

}  // namespace farsolve::control
