#include "node/worker/drain_mark.hpp"

#include "farsolve/store.pb.h"

namespace farsolve::node {

using control::KeyRange;

bool has_handed_over(const std::string& name, control::KeyValue& etcd) {
  return !etcd.commit({.reads = {{KeyRange::only(handover_key(name))}}})->single(0).value.empty();
}

// Only the erasure of a key that exists can be noticed.
control::Entry begin_check_of_drain(const std::string& name, control::KeyValue& etcd) {
  const std::string key = handover_key(name);
  return etcd.commit({.conditions = {{key, 0}}, .puts = {{key, ""}}, .reads = {{KeyRange::only(key)}}})
      ->single(0);
}

// Another check may have been faster.
bool mark_as_drained(const control::Entry& before_check, control::KeyValue& etcd) {
  const std::string& key = before_check.key;
  control::Transaction mark{.conditions = {{key, before_check.modified}}, .reads = {{KeyRange::only(key)}}};
  if (before_check.value.empty()) mark.puts = {{key, "done"}};
  return !etcd.commit(mark)->single(0).value.empty();
}

Rpc::Registration unmark_on_writes(Rpc& rpc, control::KeyValue& etcd, const std::string& name) {
  // One erasure does for all the writes that were reported before it began.
  struct Writes {
    Semaphore turn{1};
    Index reported = 0, covered = 0;
  };
  return rpc.serve<pb::StoreDrained, pb::StoreDone>(
      [&etcd, key = handover_key(name), writes = std::make_shared<Writes>()](const pb::StoreDrained&,
                                                                             Buffer) {
        const Index own = ++writes->reported;
        const auto turn = writes->turn.acquire();
        if (const Index all = writes->reported; own > writes->covered) {
          etcd.commit({.erasures = {KeyRange::only(key)}}).value();
          writes->covered = all;
        }
        return With{pb::StoreDone()};
      });
}

}  // namespace farsolve::node
