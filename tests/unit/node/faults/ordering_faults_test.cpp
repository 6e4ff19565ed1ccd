// From the queue to the order: the sample, the scales and the largest entries, whatever their holders do.
#include "farsolve/compression.pb.h"
#include "farsolve/parts.pb.h"
#include "farsolve/store.pb.h"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

namespace wire = job::wire;

constexpr Index kOrder = 640, kStrips = 24, kSeeds = 2;
constexpr std::size_t kEnvelopeSize = 17;
// On the simulation's clock, by which a busy worker takes minutes over anything.
constexpr Seconds kSoon{5};
constexpr double kBusy = 3e5;

using Strike = std::function<void(world::World&, world::Node& coordinator, world::Node& asked)>;

struct Setting {
  bool is_given_few_workers = false;  // by the queue, which gives all to a job that states its panel width
  bool slab_is_withheld = false;      // whoever is asked for the one that was asked for first
};

struct Outcome {
  Index epochs;  // until the order was found
  Seconds took;  // from the fault until then
};

// A coded matrix on 16 workers. The fault strikes as the coordinator first sends a request of that kind to
// another worker, and is mended once the order has been found.
Outcome order(std::uint64_t seed, std::uint64_t kind, const Strike& strike, Setting setting = {}) {
  Cluster cluster(seed, 4);
  cluster.settings.low_rank_from_n = 16;
  System system("job", kOrder, 1, "dam");
  std::vector<Buffer> parts;
  for (const Part& part : std::exchange(system.parts, {})) parts.push_back(part.bytes);
  const simulation::CodedMatrix coded(
      concatenate(parts), simulation::CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, kStrips, seed));
  coded.name_in(system.submission);
  if (!setting.is_given_few_workers) system.submission.options.set_panel_width(32);
  system.submission.rereadable = true;
  Outcome outcome{};
  cluster.run([&] {
    cluster.upload("a1", system).value();
    const CutPlan plan =
        cluster
            .at("a1",
                [&](Worker& w) {
                  return w.uploads().put_cut({"job", {kOrder}}, coded.cut_sha256(), coded.cut_bytes());
                })
            .value();
    for_each_index(coded.cut().slabs(), kStrips, [&](Index i) {
      const Buffer bytes = coded.slab(i);
      Part slab{"job", {kOrder}, i, sha256(bytes.view()), bytes};
      slab.home = plan.endpoints[plan.homes[coded.cut().strip_of(i) % plan.homes.size()]].name;
      cluster
          .at(slab.home,
              [&](Worker& w) { return w.uploads().put_slab(slab, coded.cut_sha256(), coded.sum(i)); })
          .value();
    }).value();
    sleep_for(Seconds(5));  // for the second copies

    world::World& world = cluster.world;
    Address coordinator;
    std::optional<Index> first_slab;
    std::optional<Instant> struck_at, ordered_at;
    world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      const auto is = [&](std::uint64_t one) {
        return packet.header.size() > sizeof one && std::memcmp(&packet.header[1], &one, sizeof one) == 0;
      };
      if (ordered_at) return true;
      if (is(message_kind<wire::Fence>()) && from == to) coordinator = from, ++outcome.epochs;
      if (is(message_kind<wire::AdoptAnalysis>())) ordered_at = world.now();
      pb::StoreRead read;
      const bool is_read =
          is(message_kind<pb::StoreRead>()) && read.ParseFromString(packet.header.substr(kEnvelopeSize));
      if (!is(kind) || from != coordinator || to == from || read.block().index() >= coded.cut().slabs())
        return true;
      if (!struck_at) struck_at = world.now(), strike(world, world.node(from), world.node(to));
      if (is_read && !first_slab) first_slab = read.block().index();
      return !setting.slab_is_withheld || first_slab != read.block().index();
    });
    cluster.commit("a1", system).value();
    EXPECT_TRUE(world::eventually([&] { return ordered_at.has_value(); }, Seconds(1800)));
    world.links().set_filter({});
    ASSERT_TRUE(struck_at && ordered_at);
    outcome.took = *ordered_at - *struck_at;
    world.heal();
    for (world::Node& node : world.nodes()) node.up() ? node.set_slowdown(1) : node.restart();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
  return outcome;
}

void make_busy(world::World&, world::Node&, world::Node& asked) { asked.set_slowdown(kBusy); }

TEST(TheScales, ComeFromABusyHoldersTwinThoughTheJobWasGivenOtherWorkers) {
  const Outcome outcome =
      order(1, message_kind<wire::FindScales>(), make_busy, {.is_given_few_workers = true});
  EXPECT_EQ(outcome.epochs, 1);
  EXPECT_LT(outcome.took.count(), kSoon.count());
}

TEST(TheSample, IsOfOtherRowsIfNobodyGivesTheFirst) {
  const Outcome outcome =
      order(1, message_kind<pb::StoreRead>(), [](auto&...) {}, {.slab_is_withheld = true});
  EXPECT_EQ(outcome.epochs, 1);
  EXPECT_LT(outcome.took.count(), kSoon.count());
}

class Ordering : public testing::TestWithParam<std::uint64_t> {
 protected:
  static void expect_no_harm(const Strike& strike) {
    for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
      const Outcome outcome = order(seed, GetParam(), strike);
      EXPECT_EQ(outcome.epochs, 1) << seed;
      EXPECT_LT(outcome.took.count(), kSoon.count()) << seed;
    }
  }
};

TEST_P(Ordering, OutlivesAHolder) {
  expect_no_harm([](world::World&, world::Node&, world::Node& asked) { asked.crash(); });
}

TEST_P(Ordering, OutlivesASite) {
  expect_no_harm([](world::World& world, world::Node& coordinator, world::Node& asked) {
    world.partition({asked.site() != coordinator.site() ? asked.site() : asked.site() == "b" ? "c" : "b"});
  });
}

TEST_P(Ordering, PassesByAWorkerThatIsBusyAndAnswersPings) { expect_no_harm(make_busy); }

TEST_P(Ordering, OutlivesConnectionsThatBreak) {
  expect_no_harm([](world::World& world, world::Node&, world::Node&) {
    world.conditions().reset_chance = 0.2;
    world.timeline().after(Seconds(0.03), [&world] { world.conditions().reset_chance = 0; });
  });
}

INSTANTIATE_TEST_SUITE_P(SampleScalesAndEntries, Ordering,
                         testing::Values(message_kind<pb::StoreRead>(), message_kind<wire::FindScales>(),
                                         message_kind<wire::GetScales>(), message_kind<wire::ReadParts>()),
                         [](const auto& step) { return std::to_string(step.index); });

}  // namespace
}  // namespace farsolve::node
