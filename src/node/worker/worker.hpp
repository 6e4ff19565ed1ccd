#pragma once

#include <optional>

#include "control/accounts/accounts.hpp"
#include "control/etcd/grouped_reads.hpp"
#include "control/etcd/recent_reads.hpp"
#include "control/jobs/dispatcher.hpp"
#include "control/jobs/job_table.hpp"
#include "control/membership/membership.hpp"
#include "control/membership/roster_glimpses.hpp"
#include "core/config.hpp"
#include "core/disk/disk_monitor.hpp"
#include "core/runtime/rpc.hpp"
#include "job/coordinator/epoch/matrix_turns.hpp"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "job/protocol/refinement_memory.hpp"
#include "job/protocol/services.hpp"
#include "job/worker/worker.hpp"
#include "matrix/models/models.hpp"
#include "matrix/patches/patch_reader.hpp"
#include "node/ingest/uploads.hpp"
#include "node/jobs/jobs.hpp"
#include "node/jobs/records.hpp"
#include "node/jobs/required_data.hpp"
#include "node/saving/acknowledger.hpp"
#include "node/worker/coordinator_monitor.hpp"
#include "node/worker/delegation.hpp"
#include "node/worker/overview.hpp"
#include "store/store.hpp"

namespace farsolve::net {
class Router;
class SpeedWatch;
}  // namespace farsolve::net

namespace farsolve::job {
class HeldSolves;
}

namespace farsolve::node {

// All that a worker needs from its surroundings, real or simulated.
struct Seams {
  Runtime& runtime;
  Disk& disk;
  Rpc& rpc;
  control::KeyValue& etcd;
  const matrix::ModelLauncher* launcher = nullptr;  // without one it runs no model
  net::Router* router = nullptr;  // under `rpc`. Without one, no link or disk is ever found bad
};

// A whole worker, short of its HTTP API. Make and destroy it in a fiber.
class Worker {
 public:
  // Joins in the background. `memory` is what it may spend on jobs. Throws Failure if its disk is unreadable.
  Worker(Seams seams, NodeConfig config, Bytes memory, scheduler::Speed speed = {});
  ~Worker();

  // Hands over the coordinator's role and says that it is down, so that nobody waits for a timeout.
  void leave();
  // It must then leave and be destroyed, as if it had crashed. Make the next after wait_until_disk_works().
  void wait_until_disk_is_dead();

  const NodeConfig& config() const { return config_; }
  Uploads& uploads() { return uploads_; }
  Jobs& jobs() { return jobs_; }
  Overview& overview() { return overview_; }
  Records& records() { return records_; }
  RequiredData& required_data() { return required_data_; }
  control::Membership& members() { return members_; }
  control::KeyValue& etcd() { return members_.history().believed(); }
  control::Accounts& accounts() { return accounts_; }
  control::JobTable& table() { return table_; }
  store::Store& store() { return store_; }
  scheduler::ClusterProfiler& cluster_profiler() { return cluster_profiler_; }
  job::Worker& solver() { return *solver_; }
  const job::Worker& solver() const { return *solver_; }
  job::HeldSolves& held_solves() { return *held_solves_; }
  job::Services services();
  pb::Speeds speeds();  // of the links and disks. Waits for a moment at most

 private:
  Status run_job(const control::Admission& admission);
  void tell_of_run(const std::string& id);
  void keep_records_while_coordinator();
  void review_pauses_while_coordinator();
  void count_newcomers_while_coordinator();

  DiskMonitor disk_;
  const Seams seams_;  // with that disk
  const NodeConfig config_;
  control::Membership members_;
  std::unique_ptr<net::SpeedWatch> speed_watch_;
  control::RosterGlimpses roster_glimpses_{members_};
  control::GroupedReads grouped_reads_{seams_.runtime, roster_glimpses_};
  control::RecentReads recent_reads_{grouped_reads_};
  control::JobTable table_;
  control::Accounts accounts_;
  store::Store store_;
  scheduler::ClusterProfiler cluster_profiler_;
  UnfinishedJobs unfinished_;
  Records records_;
  matrix::Surveys surveys_;
  matrix::Models models_{seams_.runtime, seams_.rpc, seams_.disk, store_, members_, seams_.launcher};
  matrix::PatchReader patch_reader_{seams_.runtime, seams_.rpc, store_, members_};
  Uploads uploads_;
  Jobs jobs_;
  RequiredData required_data_{table_, members_, store_, config_.settings};
  CoordinatorMonitor coordinator_monitor_{seams_.runtime, seams_.rpc, members_};
  job::UtilisationMeter utilisations_{seams_.rpc};
  job::RefinementMemory refinement_memory_;
  job::MatrixTurns matrix_turns_;
  Overview overview_{seams_.runtime,
                     seams_.rpc,
                     members_,
                     required_data_,
                     unfinished_,
                     JobCache(table_, members_, cluster_profiler_, config_.settings),
                     [this] { return speeds(); }};
  Index jobs_begun_ = 0, jobs_ended_ = 0;  // as their coordinator
  std::optional<job::Worker> solver_;
  std::unique_ptr<job::HeldSolves> held_solves_;
  Scope scope_;  // outlives the next two, whose jobs start fibers in it as they end
  std::optional<Delegation> delegation_;
  std::optional<control::Dispatcher> dispatcher_;
  std::optional<Acknowledger> acknowledger_;
  Rpc::Registration news_;
};

}  // namespace farsolve::node
