#pragma once

#include <optional>

#include "control/accounts.hpp"
#include "control/dispatcher.hpp"
#include "control/job_table.hpp"
#include "control/membership.hpp"
#include "core/config.hpp"
#include "core/rpc.hpp"
#include "node/jobs/acknowledger.hpp"
#include "node/jobs/jobs.hpp"
#include "node/jobs/records.hpp"
#include "node/jobs/required_data.hpp"
#include "node/jobs/uploads.hpp"
#include "node/worker/coordinator_watch.hpp"
#include "node/worker/deputies.hpp"
#include "node/worker/overview.hpp"
#include "solve/effort_meter.hpp"
#include "solve/refinement_memory.hpp"
#include "solve/services.hpp"
#include "solve/worker.hpp"
#include "store/store.hpp"

namespace farsolve::node {

// All that a worker needs from its surroundings, real or simulated.
struct Seams {
  Runtime& runtime;
  Disk& disk;
  Rpc& rpc;
  control::KeyValue& etcd;
};

// A whole worker, short of its HTTP API. Make and destroy it in a fiber.
class Worker {
 public:
  // Joins in the background. `memory` is what it may spend on jobs. Throws Failure if its disk is unreadable.
  Worker(Seams seams, NodeConfig config, Bytes memory, solve::Speed speed = {});

  // Hands over the coordinator's role and says that it is down, so that nobody waits for a timeout.
  void leave();

  const NodeConfig& config() const { return config_; }
  Uploads& uploads() { return uploads_; }
  Jobs& jobs() { return jobs_; }
  Overview& overview() { return overview_; }
  Records& records() { return records_; }
  RequiredData& required_data() { return required_data_; }
  control::Membership& members() { return members_; }
  control::KeyValue& etcd() { return seams_.etcd; }
  control::Accounts& accounts() { return accounts_; }
  control::JobTable& table() { return table_; }
  store::Store& store() { return store_; }
  solve::Gauge& gauge() { return gauge_; }
  solve::Worker& solver() { return *solver_; }
  const solve::Worker& solver() const { return *solver_; }
  solve::Services services();

 private:
  Status run_job(const control::Admission& admission);
  void keep_records_while_coordinator();
  void review_pauses_while_coordinator();

  const Seams seams_;
  const NodeConfig config_;
  control::JobTable table_;
  control::Membership members_;
  control::Accounts accounts_;
  store::Store store_;
  solve::Gauge gauge_;
  UnfinishedJobs unfinished_;
  Records records_;
  Uploads uploads_;
  Jobs jobs_;
  RequiredData required_data_{table_, members_, store_};
  CoordinatorWatch coordinator_watch_{seams_.runtime, seams_.rpc, members_};
  solve::EffortMeter efforts_{seams_.rpc};
  solve::RefinementMemory refinement_memory_;
  Overview overview_{seams_.runtime, seams_.rpc,  members_,
                     required_data_, unfinished_, JobBoard(table_, members_, gauge_, config_.settings)};
  Index jobs_begun_ = 0, jobs_ended_ = 0;  // as their coordinator
  std::optional<solve::Worker> solver_;
  std::optional<Deputies> deputies_;
  Scope scope_;  // outlives the dispatcher, whose jobs start fibers in it as they end
  std::optional<control::Dispatcher> dispatcher_;
  std::optional<Acknowledger> acknowledger_;
  Rpc::Registration news_;
};

}  // namespace farsolve::node
