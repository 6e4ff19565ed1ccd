#include <gmock/gmock.h>

#include <future>
#include <map>

#include "core/runtime/event_loop.hpp"
#include "core/runtime/lane_gate.hpp"
#include "tests/world/world.hpp"

namespace farsolve {
namespace {

using enum TrafficClass;
using testing::ElementsAre;

TEST(TrafficClass, PassesToAFibersOwnScopesButNotToAServices) {
  world::World world;
  std::vector<TrafficClass> seen;
  world.run([&] {
    const auto note = [&] { seen.push_back(traffic_class()); };
    {
      const InClass in_class(upkeep);
      side_by_side(note, note);
      Scope of_a_service(this_runtime());
      of_a_service.spawn(note);
      of_a_service.join();
    }
    note();
  });
  EXPECT_THAT(seen, ElementsAre(upkeep, upkeep, solve, solve));
}

TEST(TrafficClass, ASemaphoreWithAReserveServesEachClassPastTheLineOfThoseAfterIt) {
  world::World world;
  std::map<TrafficClass, std::vector<Index>> served_at;
  world.run([&] {
    const Instant began = now();
    Semaphore semaphore(2, 1);
    Scope users;
    for (const TrafficClass one : {upkeep, upkeep, upkeep, upload, upload, upload, solve, solve}) {
      users.spawn([&, one] {
        const InClass in_class(one);
        const auto permit = semaphore.acquire();
        served_at[one].push_back(std::lround(Seconds(now() - began).count()));
        sleep_for(Seconds(1));
      });
    }
    users.join();
  });
  EXPECT_THAT(served_at[solve], ElementsAre(0, 1));
  EXPECT_THAT(served_at[upload], ElementsAre(0, 1, 1));
  EXPECT_THAT(served_at[upkeep], ElementsAre(0, 2, 3));
}

// The mean number of threads that each class has in a minute. Each always has so many tasks of 50 ms to do.
std::map<TrafficClass, double> threads_taken(Index cores, const std::map<TrafficClass, Index>& wanted) {
  constexpr Index kTicks = 6000, kTicksOfTask = 5;
  LaneGate gate(cores, cores + 5);
  std::map<TrafficClass, std::vector<Index>> ends;
  std::map<TrafficClass, double> taken;
  for (Index tick = 0; tick < kTicks; ++tick) {
    const Instant at = Instant() + Seconds(0.01 * double(tick));
    for (const auto& [one, count] : wanted) {
      for (auto ended = std::erase(ends[one], tick); ended > 0; --ended) gate.note_end(one, at);
      while (std::ssize(ends[one]) < count && gate.may_start(one, at))
        gate.note_start(one, at), ends[one].push_back(tick + kTicksOfTask);
      taken[one] += double(ends[one].size()) / kTicks;
    }
  }
  return taken;
}

TEST(LaneGate, BesideASolveThatWantsEveryCoreTheOthersGetJustTheirLeastShares) {
  for (const Index cores : {1, 8}) {
    auto taken = threads_taken(cores, {{solve, cores}, {upload, 100}, {upkeep, 100}});
    EXPECT_NEAR(taken[solve], double(cores), 1e-6);
    for (const TrafficClass one : {upload, upkeep})
      EXPECT_NEAR(taken[one] / double(cores), LaneGate::least_share(one), 0.02) << cores;
  }
}

TEST(LaneGate, UploadsTakeTheCoresThatASolveLeaves) {
  EXPECT_NEAR(threads_taken(8, {{solve, 3}, {upload, 100}})[upload], 5, 0.2);
}

TEST(LaneGate, UpkeepYieldsToUploadsAndKeepsItsLeastShare) {
  auto taken = threads_taken(1, {{upload, 100}, {upkeep, 100}});
  EXPECT_NEAR(taken[upload], 5, 0.1);
  EXPECT_NEAR(taken[upkeep], LaneGate::least_share(upkeep), 0.02);
}

TEST(LaneGate, AClassThatIsAloneMayWaitForTheDiskOnSeveralThreads) {
  EXPECT_NEAR(threads_taken(1, {{upkeep, 100}})[upkeep], 3, 1e-6);
}

TEST(TrafficClass, ASolvesTaskWaitsForNoUploadsTaskInAnyLane) {
  for (const Lane lane : {Lane::compute, Lane::step, Lane::io}) {
    EventLoop loop(1);
    std::promise<void> solved;
    const std::shared_future<void> is_solved = solved.get_future().share();
    Index begun = 0, ended = 0;
    block_on(loop, [&] {
      Signal changed;
      Scope uploads;
      for (int i = 0; i < 20; ++i) {
        uploads.spawn([&] {
          const InClass in_class(upload);
          ++begun, changed.notify();
          offload(lane, [is_solved] { is_solved.wait(); });
          ++ended;
        });
      }
      changed.wait([&] { return begun == 20; });
      EXPECT_FALSE(loop.is_computing());
      offload(lane, [&] { solved.set_value(); });
      uploads.join();
    });
    EXPECT_EQ(ended, 20);
  }
}

}  // namespace
}  // namespace farsolve
