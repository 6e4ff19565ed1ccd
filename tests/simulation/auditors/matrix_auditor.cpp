#include "tests/simulation/auditors/matrix_auditor.hpp"

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"
#include "tests/simulation/expect.hpp"

namespace farsolve::simulation {

void expect_matrices_to_agree(Cluster& cluster) {
  const auto mark = cluster.etcd().entries(control::KeyRange::only(control::kMatricesAgreeKey));
  if (mark.empty() || mark[0].value != control::kMatricesAgree) return;
  std::map<std::string, std::string> listed;
  for (const control::Entry& entry : cluster.etcd().entries(control::KeyRange::under("matrix/")))
    listed[entry.key] = entry.value;
  for (const control::Entry& entry : cluster.etcd().entries(control::kJobs.all())) {
    const pb::Job job = control::decode<pb::JobRecord>(entry).job();
    const auto use = control::use_of(job);
    if (!use) continue;
    const std::string matrix = control::matrix_id_of(job), key = control::use_key(matrix, job.id());
    expect(listed[key] == control::encode(*use), "the use of job {} is missing or out of date", job.id());
    listed.erase(key);
    expect(job.state() == pb::UPLOADING || job.state() == pb::DELETED ||
               listed.contains(control::record_key(matrix)),
           "the matrix of job {} has no record", job.id());
  }
  for (const auto& [key, value] : listed) expect(key.find("/use/") == key.npos, "{} is no job's", key);
  probe("audit.matrices_agree");
}

}  // namespace farsolve::simulation
