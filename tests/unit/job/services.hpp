#pragma once

#include "core/runtime/memory_ledger.hpp"
#include "job/coordinator/epoch/matrix_turns.hpp"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "matrix/models/models.hpp"
#include "matrix/patches/patch_reader.hpp"
#include "matrix/survey.hpp"
#include "tests/unit/store/cluster.hpp"
#include "tests/world/simulated_etcd.hpp"

namespace farsolve::job {

// Runs the cluster, and `body` on its first worker, with the usual settings.
inline void run_with_services(store::Cluster& cluster, world::SimulatedEtcd& etcd,
                              const std::function<void(const Services&)>& body) {
  const std::string self = cluster.names()[0];
  world::Node& node = cluster.world.node(self);
  const auto at_worker = [&](store::Store& store) {
    const auto connection = etcd.connect(node);
    control::JobTable jobs(*connection);
    MatrixTurns turns;
    UtilisationMeter utilisations(node.rpc());
    MemoryLedger ledger(kGiB);
    RefinementMemory memory(ledger, [] { return 0; });
    matrix::Surveys surveys;
    const store::Cluster::View view(cluster, self);
    matrix::Models models(node.runtime(), node.rpc(), node.disk(), store, view, nullptr);
    matrix::PatchReader patch_reader(node.runtime(), node.rpc(), store, view);
    const Settings settings;
    body({node.runtime(), node.rpc(), node.disk(), view, store, jobs, settings, utilisations, memory,
          store.companion<MemoryLedger>(), surveys, models, patch_reader, turns});
    return true;
  };
  cluster.run([&] {
    cluster.on(self, at_worker);
    cluster.world.shut_down();
  });
}

}  // namespace farsolve::job
