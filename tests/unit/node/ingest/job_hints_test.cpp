#include "node/ingest/job_hints.hpp"

#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

TEST(JobHints, APeekServesOnlyRequestsThatArrivedBeforeItAndNotForLong) {
  Cluster cluster(1);
  const auto play = [](Worker& worker) {
    JobHints hints(worker.table());
    const auto relabel = [&](const std::string& label) {
      worker.table().update("job", [&](pb::Job& job) { return job.set_label(label), Status(); }).value();
      sleep_for(Seconds(0.3));  // until every voter has it
    };
    worker.uploads().create("job", {70}).value();
    const Instant early = now();
    relabel("first");
    EXPECT_EQ(hints.peek("job", early)->label(), "first");
    relabel("second");
    EXPECT_EQ(hints.peek("job", early)->label(), "first");
    EXPECT_EQ(hints.peek("job", now())->label(), "second");
    relabel("third");
    sleep_for(Seconds(2));
    EXPECT_EQ(hints.peek("job", early)->label(), "third");
    return Status();
  };
  cluster.run([&] { cluster.at("a1", play).value(); });
}

}  // namespace
}  // namespace farsolve::node
