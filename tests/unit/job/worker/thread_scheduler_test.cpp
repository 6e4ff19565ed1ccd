#include "job/worker/session/thread_scheduler.hpp"

#include <gtest/gtest.h>

#include <array>

namespace farsolve::job {
namespace {

// How many of 1,000 equal tasks on one thread each of three jobs gets, oldest first.
std::array<int, 3> shares(std::array<bool, 3> has_work) {
  ThreadScheduler turns(1);
  int chosen = -1;
  const auto launch = [&](int job) { return [&, job] { return has_work[job] && (chosen = job, true); }; };
  ThreadScheduler::Claim young(turns, 30, launch(2)), old(turns, 10, launch(0)), middle(turns, 20, launch(1));
  std::array<int, 3> tasks{};
  for (int task = 0; task < 1000; ++task) {
    young.offer_threads();
    ++tasks.at(chosen);
    std::array{&old, &middle, &young}[chosen]->give_back_thread(Seconds(0.01));
  }
  return tasks;
}

TEST(ThreadScheduler, TheOlderJobGoesFirstAndTheYoungerKeepsAFifth) {
  EXPECT_NEAR(shares({true, true, false})[0], 800, 2);
  EXPECT_NEAR(shares({false, true, true})[2], 200, 2);
}

TEST(ThreadScheduler, AYoungerJobFillsEveryGap) { EXPECT_EQ(shares({false, false, true})[2], 1000); }

TEST(ThreadScheduler, NoneOfThreeJobsStarves) {
  for (const int tasks : shares({true, true, true})) EXPECT_GT(tasks, 150);
}

}  // namespace
}  // namespace farsolve::job
