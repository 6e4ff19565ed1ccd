#pragma once

#include <functional>
#include <memory>
#include <string>

#include "job/protocol/services.hpp"

namespace farsolve::job {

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

  // Stops a job that was paused in `epoch`, unless it has run since. Tiles that it keeps give way to running
  // jobs. Never waits.
  void release(const std::string& job_id, Epoch epoch, bool keep_tiles);

  // Shows the tiles of each attempt, with the epoch that is working on them, or zero. Never waits.
  void inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace farsolve::job
