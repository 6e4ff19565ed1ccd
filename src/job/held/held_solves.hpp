#pragma once

#include "farsolve/held.pb.h"
#include "job/protocol/services.hpp"

namespace farsolve::job {

// Solves on the matrices of solved jobs, without a job. One in every worker.
//
// Each matrix has a few *hosts*, on which all workers agree as far as they agree on who is live. Nothing
// rests on that but speed. A host answers from a resident, or else as a guest on the job's own factors. If
// neither gives an x that passes the gate, the request fails with `failed`, and a load case has the last
// word. Products with those matrices take the same way.
class HeldSolves {
 public:
  explicit HeldSolves(Services services);
  ~HeldSolves();

  // These two never wait.
  std::vector<Member> hosts_of(const pb::Job& job) const;
  Bytes resident_bytes() const;

  // Has the request's host answer it. The caller sees to the rights. Waits in a fiber, and throws Failure.
  With<pb::solving::SolvedHeld> solve(pb::solving::SolveHeld request, const Buffer& b);

 private:
  class Host;
  const Services services_;
  const std::unique_ptr<Host> host_;
};

}  // namespace farsolve::job
