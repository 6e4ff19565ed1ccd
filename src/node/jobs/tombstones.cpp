#include "node/jobs/tombstones.hpp"

namespace farsolve::node {

std::optional<store::BlockId> tombstone_on_file(const pb::Job& job) {
  const bool is_spent =
      job.state() == pb::DELETED || (control::has_ended(job.state()) && job.input_digest().empty());
  return is_spent ? record_on_file(job) : std::nullopt;
}

}  // namespace farsolve::node
