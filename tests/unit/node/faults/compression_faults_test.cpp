// What compressing, and the fine copy, make of workers that are lost or slow.
#include "core/probe.hpp"
#include "job/worker/low_rank/factors.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using job::low_rank::Factors;
using Names = std::vector<std::string>;

template <class Message>
bool is(const Packet& packet) {
  const std::uint64_t kind = message_kind<Message>();
  return packet.header.size() > sizeof kind && std::memcmp(&packet.header[1], &kind, sizeof kind) == 0;
}

class CompressionFaults : public testing::TestWithParam<int> {
 protected:
  CompressionFaults() {
    cluster.settings.sketch_from_n = 0;
    cluster.settings.fine_copy = 2;
    system.submission.options.set_method(pb::LOW_RANK);
    system.submission.options.set_panel_width(32);
  }

  pb::Job job(const std::string& id = "job") {
    return cluster.at(witness, [&](Worker& w) { return w.table().get(id); }).value();
  }

  pb::Job ended(const std::string& id = "job") {
    EXPECT_TRUE(world::eventually([&] { return job(id).state() >= pb::SOLVED; }));
    return job(id);
  }

  void submit(const System& given) {
    cluster.upload(witness, given).value();
    cluster.commit(witness, given).value();
  }

  Names those(const std::function<bool(const Factors&)>& holds) {
    Names names;
    for (world::Node& node : cluster.world.nodes()) {
      const auto look = [&](const job::HeldFactors& held, Epoch) {
        if (const auto* factors = dynamic_cast<const Factors*>(&held); factors && holds(*factors))
          names.push_back(node.name());
      };
      if (node.name().size() == 2 && node.up())
        std::ignore =
            cluster.once_at(node.name(), [&](Worker& w) { return w.solver().inspect(look), Status(); });
    }
    return names;
  }

  Names holders_of_a_patch_without(const std::string& worker) {
    for (Index patch = 0;; ++patch) {
      const Names holders =
          those([=](const Factors& factors) { return factors.fine.patches.contains(patch); });
      require(holders.size() == 2, "some patch has two other holders");
      if (std::ranges::count(holders, worker) == 0) return holders;
    }
  }

  // Other than the coordinator, while it is in the middle of a strip.
  world::Node& await_compressor() {
    cluster.upload(witness, system).value();
    cluster.world.conditions().work_time = Seconds(0.02);
    cluster.commit(witness, system).value();
    Names busy;
    EXPECT_TRUE(world::eventually([&] {
      return (busy = those([](const Factors& factors) { return !factors.gathering.empty(); })).size() > 3;
    }));
    std::erase(busy, witness = job().coordinator());
    return cluster.world.node(busy[GetParam() % busy.size()]);
  }

  pb::Job solve_load_case(const std::string& id) {
    System load_case{id, 640, 2, "dam"};
    load_case.parts.clear();
    load_case.submission.matrix_parts.reset();
    load_case.submission.matrix_of = "job";
    before = probe_counts();
    submit(load_case);
    return ended(id);
  }

  bool ran(const std::string& path) { return probe_counts()[path] > before[path]; }

  Cluster cluster{std::uint64_t(GetParam())};
  System system{"job", 640, 1, "dam"};
  std::string witness = "a1";
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_P(CompressionFaults, ACrashedCompressorsTwinsMakeItsStripsInTheSameEpoch) {
  cluster.run([&] {
    world::Node& victim = await_compressor();
    const Epoch epoch = job().epoch();
    victim.crash();
    const pb::Job solved = ended();
    EXPECT_EQ(solved.state(), pb::SOLVED);
    EXPECT_EQ(solved.epoch(), epoch);
    EXPECT_TRUE(ran("low_rank.compressed_strip_of_lost_twin"));
    EXPECT_TRUE(ran("low_rank.multiplied_patch"));
    EXPECT_FALSE(ran("low_rank.went_on_without_fine_copy"));
  });
}

TEST_P(CompressionFaults, AHolderWhoseOrdersFailedIsOrderedAgain) {
  cluster.run([&] {
    cluster.upload(witness, system).value();
    // For a moment, no order to copy a strip is served.
    std::optional<Instant> until;
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      const std::uint64_t order = message_kind<job::wire::MakeStrip>();
      if (from == to || packet.header.size() <= sizeof order ||
          std::memcmp(&packet.header[1], &order, sizeof order) != 0)
        return true;
      constexpr std::size_t kEnvelopeSize = 17;
      job::wire::MakeStrip request;
      if (!request.ParseFromString(packet.header.substr(kEnvelopeSize)) || !request.has_twin()) return true;
      if (!until) until = cluster.world.now() + Seconds(0.5);
      if (cluster.world.now() < until) packet.header[1] ^= 1;
      return true;
    });
    cluster.commit(witness, system).value();
    EXPECT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }, Seconds(60)));
    EXPECT_TRUE(until);
    cluster.world.links().set_filter({});
  });
}

// The question to the holder without an order stays open, so the other holder is not asked again.
TEST_P(CompressionFaults, NobodyWaitsForEverForAHolderWhoseOrderFailed) {
  cluster.run([&] {
    cluster.upload(witness, system).value();
    std::optional<std::pair<Address, Index>> unordered;
    std::set<Address> refused;
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
      const auto is = [&]<class Request>(Request& request) {
        constexpr std::size_t kEnvelopeSize = 17;
        const std::uint64_t kind = message_kind<Request>();
        return packet.header.size() >= kEnvelopeSize &&
               std::memcmp(&packet.header[1], &kind, sizeof kind) == 0 &&
               request.ParseFromString(packet.header.substr(kEnvelopeSize));
      };
      if (job::wire::MakeStrip order; !unordered && from != to && is(order) && order.has_twin())
        unordered = {to, order.strip()}, packet.header[1] ^= 1;
      if (job::wire::GetStripTiles wanted; unordered && to != unordered->first && is(wanted) &&
                                           wanted.strips(0) == unordered->second &&
                                           refused.insert(from).second)
        packet.header[1] ^= 1;
      return true;
    });
    cluster.commit(witness, system).value();
    EXPECT_TRUE(world::eventually([&] { return job().state() == pb::SOLVED; }, Seconds(60)));
    EXPECT_FALSE(refused.empty());
    cluster.world.links().set_filter({});
  });
}

TEST_P(CompressionFaults, ASlowCompressorIsRelieved) {
  cluster.run([&] {
    world::Node& victim = await_compressor();
    victim.set_slowdown(100);
    const Instant began = now();
    EXPECT_TRUE(world::eventually([&] { return job().progress().phase() == "factoring"; }));
    // Alone, it would take a second for each of the 40 turns that a strip needs, and it has two or three.
    EXPECT_LT(now() - began, Seconds(30));
    EXPECT_TRUE(ran("low_rank.hedged_late_strip"));
    victim.set_slowdown(1);
    EXPECT_EQ(ended().state(), pb::SOLVED);
  });
}

TEST_P(CompressionFaults, ASiteOfSlowCompressorsIsRelieved) {
  cluster.run([&] {
    await_compressor();
    const std::string site = witness[0] == 'd' ? "c" : "d";
    const auto slow_down = [&](double by) {
      for (const char* number : {"1", "2"}) cluster.world.node(site + number).set_slowdown(by);
    };
    slow_down(1000);
    EXPECT_TRUE(world::eventually([&] { return job().progress().phase() == "factoring"; }, Seconds(200)));
    EXPECT_TRUE(ran("low_rank.hedged_late_strip"));
    slow_down(1);
    EXPECT_EQ(ended().state(), pb::SOLVED);
  });
}

TEST_P(CompressionFaults, AWorkerThatRestartsDuringTheRollCallIsNotTakenToHaveWhatItHad) {
  cluster.run([&] {
    world::Node& victim = await_compressor();
    const pb::Job running = job();
    Names others{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
    std::erase(others, victim.name()), std::erase(others, running.coordinator());
    const auto has_analysis = [](const Factors& factors) { return factors.analysis != nullptr; };
    ASSERT_TRUE(world::eventually([&] { return those(has_analysis).size() == 8; }));
    cluster.world.node(running.coordinator()).crash();
    witness = others[0];
    // The new coordinator's roll call waits for a worker that it cannot reach.
    ASSERT_TRUE(world::eventually([&] { return job().coordinator() != running.coordinator(); }));
    const std::string heir = job().coordinator();
    if (heir == victim.name()) return;
    std::erase(others, heir);
    cluster.world.links().block({heir}, {others.back()});
    sleep_for(Seconds(1));
    victim.restart();
    const Instant began = now();
    EXPECT_EQ(ended().state(), pb::SOLVED);
    EXPECT_LT(now() - began, Seconds(cluster.settings.stall_timeout_s));
  });
}

TEST_P(CompressionFaults, AHolderThatAnswersOnlyPingsHoldsUpNoProduct) {
  cluster.run([&] {
    submit(system);
    ASSERT_EQ(ended().state(), pb::SOLVED);
    Index unanswered = 0;  // none if the holder is the caller, and adds up its own patch
    const double healthy_s = solve_load_case("healthy").timing().refine_s();
    for (const std::string& holder :
         those([](const Factors& factors) { return factors.fine.patches.contains(GetParam()); })) {
      cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet& packet) {
        const bool is_held = from != to && to == cluster.world.node(holder).address() &&
                             (is<job::wire::SumPatches>(packet) || is<job::wire::MultiplyPatch>(packet));
        return unanswered += is_held, !is_held;
      });
      const pb::Job solved = solve_load_case("without-" + holder);
      cluster.world.links().set_filter({});
      EXPECT_EQ(solved.state(), pb::SOLVED);
      EXPECT_LT(solved.timing().refine_s(), healthy_s + 3);
      EXPECT_FALSE(ran("low_rank.went_on_without_fine_copy"));
    }
    EXPECT_GT(unanswered, 0);
  });
}

TEST_P(CompressionFaults, TheFineCopyServesLaterLoadCasesAndALostPatchIsReplaced) {
  cluster.run([&] {
    submit(system);
    const pb::Job first = ended();
    ASSERT_EQ(first.state(), pb::SOLVED);
    EXPECT_GT(first.attempts(0).fine_bytes(), 0);
    EXPECT_LE(first.attempts(0).passes(), 3);
    EXPECT_LE(solve_load_case("second").attempts(0).passes(), 3);
    EXPECT_TRUE(ran("low_rank.multiplied_patch"));
    EXPECT_FALSE(ran("low_rank.replaced_lost_patch"));

    const Names holders =
        those([](const Factors& factors) { return factors.fine.patches.contains(GetParam()); });
    ASSERT_EQ(holders.size(), 2);
    for (const std::string& name : holders) cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
    const pb::Job third = solve_load_case("third");
    EXPECT_EQ(third.state(), pb::SOLVED);
    EXPECT_TRUE(third.attempts(0).reused_factors());
    EXPECT_TRUE(ran("low_rank.replaced_lost_patch"));
    EXPECT_FALSE(ran("low_rank.went_on_without_fine_copy"));
  });
}

TEST_P(CompressionFaults, APatchThatIsLostDuringRefinementIsMadeAgain) {
  cluster.run([&] {
    submit(system);
    witness = ended().coordinator();
    const Names holders = holders_of_a_patch_without(witness);
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (is<job::wire::SumPatches>(packet) && cluster.world.node(holders[0]).up())
        for (const std::string& name : holders) cluster.world.node(name).crash();
      return true;
    });
    const pb::Job solved = solve_load_case("second");
    cluster.world.links().set_filter({});
    EXPECT_EQ(solved.state(), pb::SOLVED);
    EXPECT_TRUE(ran("low_rank.replaced_lost_patch"));
    EXPECT_FALSE(ran("low_rank.went_on_without_fine_copy"));
  });
}

TEST_P(CompressionFaults, TheFineCopyIsTriedAgainAfterOneProductHasFailed) {
  cluster.run([&] {
    Index later_sums = 0;
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (is<job::wire::SumPatches>(packet))
        ran("low_rank.went_on_without_fine_copy") ? void(++later_sums) : void(packet.header[1] ^= 1);
      return true;
    });
    submit(system);
    EXPECT_EQ(ended().state(), pb::SOLVED);
    EXPECT_TRUE(ran("low_rank.went_on_without_fine_copy"));
    EXPECT_GT(later_sums, 0);
    cluster.world.links().set_filter({});
  });
}

TEST_P(CompressionFaults, FactorsThatFallShortWithoutACopyThatANeighbourHasCrowdedOutKeepTheirRung) {
  System soft{"job", 640, 1, "springs-1e-10"};
  soft.submission.options = system.submission.options;
  const auto crowd_out = [](const Factors& held) {
    Factors& factors = const_cast<Factors&>(held);
    return factors.shortage_for_copy = Factors::Shortage::crowded, true;
  };
  cluster.run([&] {
    cluster.world.links().set_filter([](const Address&, const Address&, Packet& packet) {
      if (is<job::wire::SumPatches>(packet)) packet.header[1] ^= 1;
      return true;
    });
    submit(soft);
    EXPECT_TRUE(
        world::eventually([&] { return those(crowd_out), job().has_pause() || job().attempts_size() > 1; }));
    cluster.world.links().set_filter({});
    EXPECT_EQ(job().attempts_size(), 1);
    EXPECT_NE(job().reason().find("other jobs have taken the memory"), std::string::npos) << job().reason();
  });
}

INSTANTIATE_TEST_SUITE_P(Seeds, CompressionFaults, testing::Range(0, 3));

}  // namespace
}  // namespace farsolve::node
