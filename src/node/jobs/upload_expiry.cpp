#include "node/jobs/upload_expiry.hpp"

#include "control/jobs/readers.hpp"

namespace farsolve::node {

void end_shares_of_upload(control::JobTable& table, Records& records, const std::string& id) {
  const auto seen = table.get(id);
  if (!seen || seen->state() != pb::UPLOADING || !control::has_any_reader(seen.value())) return;
  const auto end_all = [](pb::Job& job) -> Status {
    if (job.state() == pb::UPLOADING)
      job.clear_shared_with(), job.clear_other_readers(), job.clear_suspended_readers();
    return {};
  };
  if (!table.update(id, end_all)) return;
  const control::Users readers = control::readers_on_record(seen.value(), seen.value());
  std::ignore =
      records.secure_shares(id, std::not_fn(control::has_any_reader), readers.empty() ? "" : readers[0]);
}

}  // namespace farsolve::node
