#pragma once

#include <functional>
#include <memory>
#include <string>

#include "control/job_table.hpp"
#include "core/config.hpp"
#include "core/directory.hpp"
#include "core/disk.hpp"
#include "core/rpc.hpp"
#include "store/store.hpp"

namespace farsolve::solve {

class EffortMeter;
class RefinementMemory;

// The parts of a worker that solving uses.
struct Services {
  Runtime& runtime;
  Rpc& rpc;
  Disk& disk;
  const Directory& directory;
  store::Store& store;
  control::JobTable& jobs;
  const Settings& settings;
  EffortMeter& efforts;
  RefinementMemory& refinement_memory;
};

struct HeldFactors;

// Holds tiles and reads the stored input for whichever worker coordinates. One in every worker.
class Worker {
 public:
  explicit Worker(Services services);
  ~Worker();

  // A hint that a matrix of this size is being uploaded. Never waits.
  void expect(Bytes matrix_size);

  // The memory that its tiles take, with their slabs, even those that are not gathered yet. Never waits.
  Bytes factor_bytes() const;

  // Drops the tiles of a job that was paused in `epoch`, unless it has run since. Never waits.
  void release(const std::string& job_id, Epoch epoch);

  // Shows the tiles of each attempt, with the epoch that is working on them, or zero. Never waits.
  void inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

// Coordinates a queued or running job until it has ended or waits again. Fails with fenced if another
// coordinator took over or the job was cancelled, and with unavailable if the quorum went; calling it again,
// here or on another worker, resumes the job. Calls `stand_aside` if it keeps failing while most live
// workers are out of its reach: another coordinator may do better.
Status coordinate(Services services, const std::string& job_id, const control::Berth& berth,
                  std::function<void()> stand_aside);

// The memory that all workers together need to solve a system of this size in FP64. Right-hand sides add
// nothing, since their batches fit into what is left.
Bytes memory_needed(Bytes matrix_size, Index workers);
// Of dense jobs whose matrices have these sizes, the most bytes that run side by side.
Bytes most_running(std::vector<Bytes> sizes, Bytes memory, Index workers);

}  // namespace farsolve::solve
