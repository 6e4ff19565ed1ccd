#include "job/coordinator/record/false_matrix.hpp"

#include "core/api/patched_matrix.hpp"
#include "core/probe.hpp"
#include "core/repeated_field.hpp"
#include "core/runtime/log.hpp"
#include "farsolve/false_parts.pb.h"
#include "job/coordinator/record/missing_input.hpp"
#include "job/protocol/peers.hpp"

namespace farsolve::job {

bool mend_matrix(const Services& services, pb::Job& job, const Disproofs::Ruling& ruling) {
  pb::SiftMatrix request;
  *request.mutable_matrix() = job.matrix();
  request.set_n(root_order(job));
  assign(request.mutable_convicted(), ruling.convicted);
  const Address& self = services.directory.self().address;
  const Index found = services.rpc.call<pb::SiftedMatrix>(self, request, kUntilDone)->message.false_blocks();
  JobLog{job.id(), job.epoch()}.warn("{} blocks of A were set aside, since {}", found, *ruling.failure);
  const MissingInput missing = find_missing_input(services.store, job);
  if (!missing.any()) return found > 0;
  const std::string reason = reason_for(missing, job, services.directory, /*was_false=*/found > 0);
  const auto pause = [&](pb::Job& stored) {
    return control::pause(stored, pb::Pause::MISSING_INPUT, reason), Status();
  };
  job = services.jobs.update_in_epoch(job.id(), job.epoch(), control::if_same_input(job, pause)).value();
  probe("solve.paused_for_input");
  JobLog{job.id(), job.epoch()}.warn("Paused. {}", reason);
  return true;
}

}  // namespace farsolve::job
