#include "job/passes/adjoint_sums.hpp"

#include <gtest/gtest.h>

#include "tests/world/world.hpp"

namespace farsolve::job {
namespace {

constexpr Index kWorkers = 8, kGroup = 4, kRows = 16, kPass = 1;
constexpr WorkerId kSlowAdder = 4;
constexpr Seconds kLate{10};

// Such a root names no sums, and every worker gives each row once.
TEST(AdjointSums, ReachARootOfTheEarlierReleaseThoughAnAdderIsLate) {
  world::World world(1);
  const matrix::Shape shape("matrix", kRows, kRows, pb::FLOAT64);
  std::vector<wire::GroupMember> members(kWorkers);
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    members[worker].set_address(std::to_string(worker));
    world.add_node(members[worker].address(), "a");
  }
  std::vector<Index> fetches(kWorkers);
  for (WorkerId worker = 0; worker < kWorkers; ++worker) {
    world.nodes()[worker].boot([&, worker] {
      Rpc& rpc = world.nodes()[worker].rpc();
      Peers peers(rpc, members, worker);
      AdjointSums sums(peers, shape);
      const auto fetching =
          rpc.serve<wire::FetchSums, wire::SumsShape>([&](const wire::FetchSums& request, Buffer) {
            if (request.groups().empty()) ++fetches[worker];
            return sums.serve(request);
          });
      if (worker == kSlowAdder) sleep_for(kLate);
      const auto own = numeric::Products<double>::zeros(kRows, 1, numeric::Summation::working);
      own.signed_sum(0, 0) = 1;
      wire::Shared pass;
      pass.set_pass(kPass);
      sums.keep(pass, 0, own);
      world::sleep_forever();
    });
  }
  const auto gather = [&] {
    wire::FetchSums request;
    request.set_pass(kPass), request.set_end_row(kRows);
    for (WorkerId worker = 0; worker < kWorkers; ++worker) {
      if (worker % kGroup == 0) request.add_groups();
      request.mutable_groups()->rbegin()->add_workers(worker);
    }
    Peers peers(world.nodes()[0].rpc(), members, 0);
    const Buffer total = peers.call<wire::SumsShape>(0, request).value().payload;
    EXPECT_EQ(unpack<double>(total, kRows, 1, numeric::Summation::working).signed_sum(0, 0), kWorkers);
  };
  world.run([&] {
    sleep_for(Seconds(0.001)), world.nodes()[0].try_run(gather).value();
    world.shut_down();
  });
  EXPECT_EQ(fetches, std::vector<Index>(kWorkers, 1));
}

}  // namespace
}  // namespace farsolve::job
