#include "control/jobs/teams.hpp"

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {

std::map<std::string, Index> count_teams(KeyValue& etcd) {
  std::map<std::string, Index> teams;
  const Outcome seen = etcd.peek({{kUploads.all()}, {kQueue.all()}}).value();
  for (const std::vector<Entry>& listings : seen.reads) {
    for (const Entry& listing : listings) {
      const auto summary = decode<pb::JobSummary>(listing);
      // A load case is over before a new matrix has arrived.
      if (summary.paused() || summary.outline().affinity().has_factored_by()) continue;
      for (const std::string& worker : summary.outline().affinity().team()) ++teams[worker];
    }
  }
  return teams;
}

}  // namespace farsolve::control
