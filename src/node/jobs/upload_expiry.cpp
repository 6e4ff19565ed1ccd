#include "node/jobs/upload_expiry.hpp"

#include "control/jobs/quota.hpp"
#include "control/jobs/readers.hpp"
#include "node/jobs/ended_shares.hpp"

namespace farsolve::node {

Seconds longest_idleness_of_any(const Settings& settings) { return 24 * Seconds(settings.upload_expiry_s); }

Seconds longest_idleness(const pb::Claim& claim, const pb::User& owner, const Settings& settings) {
  constexpr Bytes kDearToSendAgain = 1024 * kMiB;
  const bool is_wanted = claim.state() != pb::Claim::GRANTED || control::has_quota(owner);
  return is_wanted || claim.matrix_size() < kDearToSendAgain ? Seconds(settings.upload_expiry_s)
                                                             : longest_idleness_of_any(settings);
}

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
