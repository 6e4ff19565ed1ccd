#include "control/membership/quorum.hpp"

#include "control/membership/generations.hpp"

namespace farsolve::control {

Status Quorum::check() const {
  if (refusal) return *refusal;
  if (!etcd_answers) {
    return error(Code::unavailable,
                 "This worker cannot reach a majority of the voters. Work resumes by itself when it can.");
  }
  if (!held()) {
    return error(Code::unavailable,
                 "Only {} sites have a live voter, and {} must. Work resumes by itself when they do.",
                 live_sites, needed_sites);
  }
  if (founders_unknown) {
    return error(
        Code::unavailable,
        "The voters are new, and this worker cannot tell whether the cluster is too. If it is, set "
        "founding_workers to a majority of the workers. If not, start a worker whose disk is intact.");
  }
  if (founders_missing > 0) {
    return error(Code::unavailable,
                 "The voters are new. Start {} more workers, so that it is clear whether the cluster is too.",
                 founders_missing);
  }
  return recovering ? Status(founding_pending()) : Status();
}

}  // namespace farsolve::control
