#pragma once

#include <string>

#include "control/etcd/key_value.hpp"
#include "core/runtime/rpc.hpp"

// The voters' note that a worker is drained, which speaks for it once it is down. The invariant: a marked
// worker has confirmed no write since the check that found it drained began.
//
// Calls wait in a fiber, and throw Failure.
namespace farsolve::node {

inline std::string handover_key(const std::string& name) { return "handover/" + name; }
bool has_handed_over(const std::string& name, control::KeyValue& etcd);

// Comes before the check.
control::Entry begin_check_of_drain(const std::string& name, control::KeyValue& etcd);
// Returns false, and marks nothing, if the worker has been written to since.
bool mark_as_drained(const control::Entry& before_check, control::KeyValue& etcd);

// Serves this worker's own store, which reports each write while it drains. The store must work during a
// founding too, so `etcd` is not fenced: in no history does it harm to lack the mark.
[[nodiscard]] Rpc::Registration unmark_on_writes(Rpc& rpc, control::KeyValue& etcd, const std::string& name);

}  // namespace farsolve::node
