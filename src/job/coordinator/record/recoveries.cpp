#include "job/coordinator/record/recoveries.hpp"

namespace farsolve::job {
namespace {

constexpr Index kMostRecoveries = 200;  // in a job's record; later ones replace the last

}  // namespace

pb::Recovery& Recoveries::add(pb::Job& job, const Fault& fault, Index old_step, Index resumed_from_step) {
  if (job.recoveries_size() == kMostRecoveries) job.mutable_recoveries()->RemoveLast();
  open_[job.recoveries_size()] = {fault.at, old_step};
  pb::Recovery& recovery = *job.add_recoveries();
  recovery.set_cause(fault.cause);
  recovery.set_resumed_from_step(resumed_from_step);
  recovery.set_lost_work_s(fault.unnoticed.count());
  return recovery;
}

void Recoveries::update(pb::Job& job, Index step, bool finished) {
  std::erase_if(open_, [&](const auto& entry) {
    const auto& [place, open] = entry;
    if (place >= job.recoveries_size()) return true;
    job.mutable_recoveries(place)->set_recovery_s((now() - open.fault_at).count());
    return step > open.old_step || finished;
  });
}

}  // namespace farsolve::job
