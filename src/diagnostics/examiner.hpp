#pragma once

#include <vector>

#include "farsolve/diagnostics.pb.h"
#include "job/protocol/services.hpp"

namespace farsolve::diagnostics {

// Measures this worker when another asks, one thing at a time, and for a few seconds at most.
class Examiner {
 public:
  // `facts` are those that it cannot find out by itself.
  Examiner(job::Services services, wire::Facts facts);

 private:
  template <class Request, class Reply>
  void serve(Reply (Examiner::*measure)(const Request&));

  wire::KernelRates time_kernels(const wire::TimeKernels& request);
  wire::RoundTrips time_round_trips(const wire::TimeRoundTrips& request);
  wire::Moved time_transfers(const wire::TimeTransfers& request);
  wire::Moved time_puts(const wire::TimePuts& request);
  wire::DiskRates time_disk(const wire::TimeDisk& request);
  wire::Facts present_facts() const;

  const job::Services services_;
  const wire::Facts facts_;
  Semaphore turn_{1};
  std::vector<Rpc::Registration> registrations_;
};

}  // namespace farsolve::diagnostics
