#include "node/jobs/upload_expiry.hpp"

#include "control/jobs/readers.hpp"
#include "node/jobs/ended_shares.hpp"

namespace farsolve::node {

void end_shares_of_upload(control::JobTable& table, Records& records, const std::string& id) {
  const auto seen = table.get(id);
  if (!seen || seen->state() != pb::UPLOADING || !control::has_any_reader(seen.value())) return;
  const auto end_all = [](pb::Job& job) -> Status {
    if (job.state() == pb::UPLOADING) control::remove_all_readers(job);
    return {};
  };
  if (!table.update(id, end_all)) return;
  std::ignore = records.secure_shares(id, std::not_fn(control::has_any_reader), kEveryReader);
}

}  // namespace farsolve::node
