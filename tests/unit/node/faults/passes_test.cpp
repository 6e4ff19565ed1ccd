// Passes over A, with it and with its transpose, whatever one of their readers does.
#include "core/probe.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

namespace wire = job::wire;

constexpr Index kOrder = 640, kStrips = 48;
constexpr std::size_t kEnvelopeSize = 17;
// On the simulation's clock, by which a busy worker takes minutes over anything.
constexpr Seconds kSoon{12};
constexpr double kBusy = 3e5;

enum class Step { columns, adding_columns, adjoint, gathering, product };
enum class Fault { busy, crash, resets };

template <class Message>
std::optional<Message> message_in(const Packet& packet) {
  const std::uint64_t kind = message_kind<Message>();
  Message message;
  if (packet.header.size() < kEnvelopeSize || std::memcmp(&packet.header[1], &kind, sizeof kind) != 0 ||
      !message.ParseFromString(packet.header.substr(kEnvelopeSize)))
    return std::nullopt;
  return message;
}

bool begins(Step step, const Packet& packet) {
  if (const auto pass = message_in<wire::InputPass>(packet)) {
    return pass->task() ==
               (step == Step::columns ? wire::InputPass::MEASURE_COLUMNS : wire::InputPass::ADD_UP) &&
           (step == Step::columns || step == Step::adding_columns);
  }
  if (const auto read = message_in<wire::ReadParts>(packet)) {
    return (step == Step::adjoint && read->columns() > 0) ||
           (step == Step::product && read->task() == wire::ReadParts::MULTIPLY_NEAR);
  }
  return step == Step::gathering && message_in<wire::FetchSums>(packet);
}

class Passes : public testing::TestWithParam<std::tuple<Step, Fault>> {
 protected:
  // Each strip on two of 24 workers.
  void store_coded() {
    std::vector<Buffer> parts;
    for (const Part& part : std::exchange(system.parts, {})) parts.push_back(part.bytes);
    const simulation::CodedMatrix coded(
        concatenate(parts), simulation::CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, kStrips, 1));
    coded.name_in(system.submission);
    system.submission.rereadable = true;
    cluster.upload("a1", system).value();
    const auto put_cut = [&](Worker& w) {
      return w.uploads().put_cut({"job", {kOrder}}, coded.cut_sha256(), coded.cut_bytes());
    };
    const CutPlan plan = cluster.at("a1", put_cut).value();
    for_each_index(coded.cut().slabs(), kStrips, [&](Index i) {
      const Buffer bytes = coded.slab(i);
      Part slab{"job", {kOrder}, i, sha256(bytes.view()), bytes};
      slab.home = plan.endpoints[plan.homes[coded.cut().strip_of(i) % plan.homes.size()]].name;
      const auto put = [&](Worker& w) {
        return w.uploads().put_slab(slab, coded.cut_sha256(), coded.sum(i));
      };
      cluster.at(slab.home, put).value();
    }).value();
    sleep_for(Seconds(5));  // for the second copies
  }

  void strike(Fault fault, world::Node& asked) {
    world::World& world = cluster.world;
    if (fault == Fault::busy) asked.set_slowdown(kBusy);
    if (fault == Fault::crash) asked.crash();
    if (fault != Fault::resets) return;
    world.conditions().reset_chance = 0.2;
    world.timeline().after(Seconds(0.03), [&world] { world.conditions().reset_chance = 0; });
  }

  Cluster cluster{1, 6};
  System system{"job", kOrder, 1, "dam"};
};

// The fault strikes the first other worker that is asked in that step. It lasts until the pass has ended,
// which shows as the coordinator next asks for a later one, or for a solve.
TEST_P(Passes, EndSoonAndInTheSameEpoch) {
  const Step step = std::get<Step>(GetParam());
  cluster.settings.team_workers = 24;
  system.submission.options.set_method(pb::LOW_RANK), system.submission.options.set_panel_width(32);
  system.submission.options.set_transpose(step != Step::product);
  Index epochs = 0;
  std::optional<Instant> struck_at, ended_at;
  cluster.run([&] {
    store_coded();
    world::World& world = cluster.world;
    Address coordinator;
    world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      if (ended_at) return true;
      if (from == to && message_in<wire::Fence>(packet)) coordinator = from, ++epochs;
      if (from != coordinator || to == from) return true;
      if (!struck_at && begins(step, packet))
        struck_at = world.now(), strike(std::get<Fault>(GetParam()), world.node(to));
      const auto read = message_in<wire::ReadParts>(packet);
      const bool goes_on = step <= Step::adding_columns
                               ? read && read->task() == wire::ReadParts::MEASURE_ROWS
                               : message_in<wire::SweepSlab>(packet).has_value();
      if (struck_at && goes_on) ended_at = world.now();
      return true;
    });
    cluster.commit("a1", system).value();
    EXPECT_TRUE(world::eventually([&] { return ended_at.has_value(); }, Seconds(300)));
    world.links().set_filter({});
    for (world::Node& node : world.nodes()) node.up() ? node.set_slowdown(1) : node.restart();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
  ASSERT_TRUE(struck_at && ended_at);
  EXPECT_EQ(epochs, 1);
  EXPECT_LT(Seconds(*ended_at - *struck_at).count(), kSoon.count());
}

std::string name_of(const testing::TestParamInfo<Passes::ParamType>& info) {
  constexpr std::array kSteps{"Columns", "AddingColumns", "Adjoint", "Gathering", "Product"};
  constexpr std::array kFaults{"Busy", "Crash", "Resets"};
  return fmt::format("{}_{}", kSteps[int(std::get<Step>(info.param))],
                     kFaults[int(std::get<Fault>(info.param))]);
}

INSTANTIATE_TEST_SUITE_P(OneFault, Passes,
                         testing::Combine(testing::Values(Step::columns, Step::adding_columns, Step::adjoint,
                                                          Step::gathering, Step::product),
                                          testing::Values(Fault::busy, Fault::crash, Fault::resets)),
                         name_of);

}  // namespace
}  // namespace farsolve::node
