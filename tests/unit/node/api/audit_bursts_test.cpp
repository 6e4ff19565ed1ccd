#include <gmock/gmock.h>

#include "node/api/logs/audit_log.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(AuditLog, NamesEachResultOfABurstAndOnlyCountsAFloodOfRefusals) {
  Cluster cluster(1, 1);
  const auto burst = [&](Worker& worker) -> Status {
    const job::Services services = worker.services();
    ClusterLog kept(services.runtime, services.rpc, services.disk, worker.members());
    AuditLog log(kept);
    for (int i = 0; i < 200; ++i) {
      log.note({.user = "ann", .request = fmt::format("GET /v1/jobs/{}/result", i), .outcome = "ok"});
      log.note({.user = "ann", .request = fmt::format("GET /v1/jobs/bob/{}", i), .outcome = "denied"});
    }
    sleep_for(Seconds(2));
    pb::ReadAudit query;
    query.set_until_s(1e18), query.set_limit(1000), query.set_user("ann");
    const std::vector<std::string> entries = kept.read(query).entries;
    EXPECT_THAT(entries, testing::Contains(testing::HasSubstr("/result")).Times(200));
    EXPECT_THAT(entries, testing::Contains(testing::HasSubstr("too many to list")).Times(1));
    return {};
  };
  cluster.run([&] { cluster.at("a1", burst).value(); });
}

}  // namespace
}  // namespace farsolve::node
