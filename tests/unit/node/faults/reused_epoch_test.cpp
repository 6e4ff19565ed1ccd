#include <gtest/gtest.h>

#include "job/protocol/wire.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

namespace wire = job::wire;

// Voters that are restored twice from one backup count the same epochs twice, maybe for other jobs.
TEST(AnEpochThatIsGivenAgain, IsNotServedByTheSessionOfTheJobThatHadItBefore) {
  Cluster cluster(1);
  System system("job", 192, 1);
  system.submission.options.set_panel_width(4);
  system.submission.options.set_method(pb::DENSE);
  cluster.run([&] {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    const auto look = [&](Worker& w) { return w.table().get("job"); };
    pb::Job job;
    while ((job = cluster.at("a1", look).value()).progress().step() == 0) {
      ASSERT_FALSE(control::has_ended(job.state()));
      sleep_for(Seconds(0.01));
    }
    wire::Poll poll;
    poll.set_epoch(job.epoch());
    wire::Fence fence;
    fence.set_epoch(job.epoch());
    fence.set_job_id("other");
    for (const char* id : {"job", "other"}) fence.add_running_jobs(id);

    const auto reuse_epoch = [&](Worker& w) {
      return capture([&] {
        const auto ask = [&](const Member& member) {
          return w.services().rpc.call<wire::PollReply>(member.address, poll, Seconds(5));
        };
        for (const Member& member : std::vector(w.members().workers())) {
          if (!ask(member)) continue;
          w.services().rpc.call<wire::SurvivingState>(member.address, fence, Seconds(5)).value();
          EXPECT_FALSE(ask(member)) << member.name;
          return;
        }
        ADD_FAILURE() << "nobody works on the job";
      });
    };
    cluster.once_at("a1", reuse_epoch).value();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

}  // namespace
}  // namespace farsolve::node
