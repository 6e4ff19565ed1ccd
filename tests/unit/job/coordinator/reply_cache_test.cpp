#include "job/coordinator/epoch/reply_cache.hpp"

#include <gmock/gmock.h>

#include "tests/unit/job/services.hpp"

namespace farsolve::job {
namespace {

// Of a batch whose calls take a second each: how many had been made when the first were in the store.
Index calls_until_saved(Bytes first_reply) {
  store::Cluster cluster{1, {2, 2}};
  world::SimulatedEtcd etcd{cluster.world, {"site0"}};
  Index calls = 0;
  run_with_services(cluster, etcd, [&](const Services& services) {
    pb::Job job;
    job.set_id("job"), job.add_attempts();
    ReplyCache cache;
    cache.begin_epoch(services, job, {});
    cache.begin_batch(0, {});
    const auto call = [&] {
      for (pb::Progress progress; progress.saved_replies().empty() && calls < 300;
           cache.add_to(progress, true)) {
        const Bytes size = calls == 0 ? first_reply : 1000;
        cache.recall(std::to_string(calls++), {},
                     [&] { return sleep_for(Seconds(1)), Buffer::copy_of(std::string(size, 'x')); });
      }
    };
    race({call, [&] { cache.keep_saving(); }}).value();
  });
  return calls;
}

// A save takes a few calls' time.
TEST(ReplyCache, SavesAfterFifteenSecondsOrASecondForEachMegabyteAndAfterNinetyAtTheLatest) {
  const auto is_about = [](Index calls) {
    return testing::AllOf(testing::Ge(calls), testing::Le(calls + 8));
  };
  EXPECT_THAT(calls_until_saved(1000), is_about(15));
  EXPECT_THAT(calls_until_saved(40'000'000), is_about(40));
  EXPECT_THAT(calls_until_saved(99'000'000), is_about(90));
}

}  // namespace
}  // namespace farsolve::job
