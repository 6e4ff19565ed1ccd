#include "core/probe.hpp"
#include "job/protocol/wire.hpp"
#include "lu/dense/exchange/piece.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

bool is_share(const Packet& packet) {
  constexpr std::size_t kEnvelopeSize = 17;
  job::wire::Piece piece;
  return piece.ParseFromString(packet.header.substr(kEnvelopeSize)) &&
         lu::Kind(piece.name().kind()) == lu::Kind::share;
}

TEST(Contradiction, AShareThatLacksItsRowsCostsAnEpochAndStopsNoWorker) {
  Cluster cluster(1);
  System system("job", 64, 1);
  system.submission.options.set_panel_width(4);
  const Index halts = probe_counts()["lu.halted_on_contradiction"];
  cluster.run([&] {
    cluster.upload("a1", system).value();
    bool emptied = false;
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (!packet.payload.empty() && is_share(packet) && !std::exchange(emptied, true)) packet.payload = {};
      return true;
    });
    cluster.commit("a1", system).value();
    EXPECT_TRUE(cluster.result("a1", "job"));
    EXPECT_EQ(probe_counts()["lu.halted_on_contradiction"], halts + 1);
    const auto status = [](Worker& worker) { return worker.jobs().status("job", Seconds(0)); };
    EXPECT_EQ(cluster.at("a1", status)->job.recoveries_size(), 1);
    cluster.world.links().set_filter({});
  });
}

}  // namespace
}  // namespace farsolve::node
