#include "client/held/factor.hpp"

#include <thread>

#include "client/jobs.hpp"

namespace farsolve::client {

Result<Json> pin(Failover& cluster, const std::string& id, const std::string& input, const Pin& wanted) {
  std::string target = fmt::format("{}/pin?can_send={:d}", job_path(id), wanted.can_send);
  if (!input.empty()) target += "&input=" + escape(input);
  if (!wanted.keep.empty()) target += "&keep=" + escape(wanted.keep);
  if (wanted.held) target += fmt::format("&held={:d}", *wanted.held);
  if (!wanted.holder.empty()) target += "&holder=" + escape(wanted.holder);
  return cluster.call({"POST", target});
}

Json pin_factored(Failover& cluster, const Json& solved, Pin wanted,
                  const std::function<void()>& submit_again) {
  constexpr int kMostSendings = 3;
  const std::string id = solved.at("id");
  wanted.can_send = bool(submit_again);
  for (int sendings = 0;;) {
    const Result<Json> job = pin(cluster, id, solved.at("input_sha256"), wanted);
    if (!job && job.error().code == Code::unavailable) {
      std::this_thread::sleep_for(Seconds(0.3));
    } else if (job->at("takes_parts") == false) {
      return job.value();
    } else if (++sendings > kMostSendings) {
      throw Failure(error(Code::unavailable, "the cluster keeps losing the matrix of job {}", id));
    } else {
      submit_again();
    }
  }
}

}  // namespace farsolve::client
