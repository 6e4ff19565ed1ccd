#include "job/protocol/pace_trial.hpp"

#include <gtest/gtest.h>

#include <numeric>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

// Workers 0, 1, ... report these times, and the rest of 36 one second. One with zero answers only pings, and
// one with less not even those.
Ranking ranking_of(std::vector<double> took_s) {
  took_s.resize(36, 1);
  world::World world(1);
  std::vector<wire::GroupMember> members(took_s.size());
  std::vector<world::Node*> nodes;
  for (wire::GroupMember& member : members) {
    member.set_address(std::to_string(nodes.size()));
    nodes.push_back(&world.add_node(member.address(), "a"));
  }
  Ranking ranking;
  world.run([&] {
    std::vector<Rpc::Registration> services;
    for (const double time_s : took_s) {
      const auto answer = [time_s](const wire::TryPace&, Buffer) {
        if (time_s <= 0) sleep_for(kUntilDone);
        wire::TriedPace tried;
        tried.set_took_s(time_s);
        return With{tried};
      };
      Rpc& rpc = nodes[services.size() / 2]->rpc();
      services.push_back(rpc.serve<wire::TryPace, wire::TriedPace>(answer));
      services.push_back(rpc.serve<wire::Ping, wire::Done>([time_s](const wire::Ping&, Buffer) {
        if (time_s < 0) sleep_for(kUntilDone);
        return With<wire::Done>();
      }));
    }
    nodes.back()->run([&] {
      Peers peers(nodes.back()->rpc(), members, std::ssize(members) - 1);
      std::vector<WorkerId> all(members.size());
      std::iota(all.begin(), all.end(), 0);
      const Instant began = now();
      ranking = rank_by_pace(peers, 1, all);
      EXPECT_LT(now() - began, Seconds(1));
    });
  });
  return ranking;
}

TEST(PaceTrial, FindsOnlyTheFewThatAreFarSlowerAndDoesNotWaitForTheSilent) {
  EXPECT_TRUE(ranking_of({1.3, 1.1}).slow.empty());
  EXPECT_FALSE(ranking_of({1.3, 1.1}).quick.contains(1));
  EXPECT_EQ(ranking_of({2, 0, 5, 3, 2}).slow, std::set<WorkerId>({1, 2, 3}));
}

TEST(PaceTrial, DoesNotTakeAPausedWorkerForASlowOne) {
  const Ranking ranking = ranking_of({-1, -1, -1, 3});
  EXPECT_EQ(ranking.slow, std::set<WorkerId>({3}));
  EXPECT_FALSE(ranking.quick.contains(0));
}

TEST(PaceTrial, LeavesASlowReaderOnlyWhatNobodyElseHolds) {
  using Readers = std::vector<std::vector<WorkerId>>;
  wire::PlacedParts parts;
  for (const auto& readers : Readers{{0, 3}, {3, 0}, {0, 1}, {1}})
    assign(parts.add_parts()->mutable_readers(), readers);
  relieve_slow_readers({.quick = {7}, .slow = {0, 1}}, std::vector<wire::GroupMember>(8), parts);
  Readers found;
  for (const auto& part : parts.parts()) found.emplace_back(part.readers().begin(), part.readers().end());
  EXPECT_EQ(found, Readers({{3, 0}, {3, 0}, {7, 0, 1}, {1}}));
}

TEST(PaceTrial, GivesNoTwinASlowReadersStrips) {
  wire::PlacedParts parts;
  assign(parts.add_parts()->mutable_readers(), std::vector<WorkerId>{0, 3});
  parts.mutable_parts(0)->mutable_block()->set_digest(std::string(200, 'a'));
  relieve_slow_readers({.quick = {7}, .slow = {0}}, std::vector<wire::GroupMember>(8), parts);
  EXPECT_EQ(parts.parts(0).readers(0), 0);
}

}  // namespace
}  // namespace farsolve::job
