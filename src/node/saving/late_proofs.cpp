#include "node/saving/late_proofs.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "node/saving/slab_proof.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kLookInterval{5}, kRoutineSweep{600};

// It changes when a false matrix is sent again.
Digest name_of_blocks(store::Store& store, const std::string& bucket) {
  const auto holdings = store.quorum_inventory(bucket, {}, store::Pin::no).value();
  RunningDigest names;
  names.add(bucket);
  for (const store::Holding& holding : holdings) names.add(holding.id.digest);
  return names.finish();
}

// A provisional job's matrix gets its proof with the acknowledgement.
void sweep(Rpc& rpc, const Directory& directory, control::JobTable& table, store::Store& store,
           std::set<Digest>& hopeless) {
  for (const auto& [id, matrix] : table.matrices().list()) {
    if (!matrix.record || matrix.record->state() != pb::Matrix::WHOLE) continue;
    const pb::StoredMatrix& stored = matrix.record->stored();
    if (!stored.has_coding() || has_proof(store, stored)) continue;
    if (std::ranges::count(table.provisional().value(), id) > 0) continue;
    const Digest blocks = name_of_blocks(store, stored.bucket());
    if (hopeless.contains(blocks)) continue;
    const Status proved =
        capture([&, n = matrix.record->n()] { store_proof(rpc, directory, store, stored, n); });
    if (proved || proved.error().code != Code::invalid) continue;
    hopeless.insert(blocks);
    JobLog{id}.warn("Its stored matrix is not one that this release would have taken: {}",
                    proved.error().message);
  }
  probe("node.swept_for_proofs");
}

}  // namespace

// Workers of an earlier release give no digests, so the end of an upgrade is a reason to look again.
void keep_proofs(Rpc& rpc, control::Membership& members, control::JobTable& table, store::Store& store) {
  std::set<Digest> hopeless;
  Index swept_format = 0;
  for (Instant swept_at = now();;) {
    sleep_for(kLookInterval);
    if (!members.is_coordinator() || now() - swept_at > kRoutineSweep) swept_format = 0;
    const Index format = members.active_format();
    if (!members.is_coordinator() || swept_format == format) continue;
    if (capture([&] { sweep(rpc, members, table, store, hopeless); }))
      swept_format = format, swept_at = now();
  }
}

}  // namespace farsolve::node
