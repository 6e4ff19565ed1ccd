#pragma once

#include "farsolve/helpers.pb.h"
#include "job/passes/distributed_matrix.hpp"
#include "numeric/system/remote_system.hpp"

namespace farsolve::job::low_rank {

// Where a helper refines one batch after another, in step with the others: see Lockstep. Calls wait in a
// fiber, and throw Failure.
class HelperLane {
 public:
  HelperLane(Peers& peers, Stream stream, const matrix::Source& source);

  // For the batch, which has the lane while it holds the permit.
  [[nodiscard]] Semaphore::Permit begin(const wire::RefineBatch& request);
  // Waits until its parts have readers.
  DistributedMatrix& matrix();
  numeric::Certificate await_certificate();

  // For the coordinator.
  wire::Convened convene(const wire::Convene& request, const Buffer& parts);
  void certify(numeric::Certificate certificate);

 private:
  wire::Company await_company(bool is_light);

  DistributedMatrix matrix_;
  Semaphore refining_{1};
  Index ticket_ = 0;
  Index wanted_ = 0, allowed_ = 0;  // passes of that batch
  bool is_light_ = false;           // the last that was wanted
  wire::Company company_;           // of the last that was allowed
  Seconds patience_{};
  bool lacks_certificate_ = false;
  std::optional<numeric::Certificate> certificate_;
  Signal changed_;
};

}  // namespace farsolve::job::low_rank
