// The audit log outlives the workers and the disks that leave by the runbook.

#include "tests/unit/node/api/operated_cluster.hpp"

namespace farsolve::node {
namespace {

class AuditHandover : public OperatedCluster {
 protected:
  AuditHandover() : OperatedCluster(3) {}

  void run(const std::function<void()>& body) {
    OperatedCluster::run([&] {
      send("PUT", "/v1/users/mallory", "a2");
      sleep_for(Seconds(2));
      ASSERT_EQ(holders().size(), 2);
      body();
    });
  }

  std::vector<std::string> holders() {
    std::vector<std::string> names;
    const auto has_entry = [](const auto& file) {
      return file.first.starts_with("audit/") && file.second.bytes.find("mallory") != std::string::npos;
    };
    for (const auto& [name, api] : apis) {
      world::Node& node = cluster.world.node(name);
      if (node.up() && std::ranges::any_of(node.drive().files(), has_entry)) names.push_back(name);
    }
    return names;
  }

  Index entries() {
    const Json log = send("GET", "/v1/audit?limit=10000");
    return std::ranges::count_if(
        log["entries"], [](const Json& entry) { return entry["request"] == "PUT /v1/users/mallory"; });
  }
};

TEST_F(AuditHandover, OutlivesWorkersThatAreRetiredAndTheirHeirsToo) {
  run([&] {
    for (int round = 0; round < 4; ++round) {
      ASSERT_FALSE(holders().empty());
      const std::string name = holders().front();
      send("POST", "/v1/workers/" + name + "/drain");
      ASSERT_TRUE(comes_to_be(name, "drained"));
      EXPECT_GE(holders().size(), 3);
      stop_and_remove(name);
    }
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, OutlivesTheReplacementOfEveryDiskAndDoesNotSpread) {
  run([&] {
    for (const auto& [name, api] : apis) {
      wait_until_may_stop(name);
      EXPECT_LE(holders().size(), 5);
      cluster.world.node(name).wipe();
      cluster.world.node(name).restart();
      sleep_for(Seconds(15));
      EXPECT_GE(holders().size(), 2);
    }
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, IsCopiedAgainOnceADeadWorkerIsRemoved) {
  run([&] {
    for (int round = 0; round < 2; ++round) {
      stop_and_remove(holders().front());
      sleep_for(Seconds(10));
      ASSERT_GE(holders().size(), 2);
    }
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, IsCopiedAgainAfterEachDiskThatFails) {
  run([&] {
    for (int round = 0; round < 3; ++round) {
      for (const std::string& name : holders()) replace_disk(name), sleep_for(Seconds(15));
      ASSERT_EQ(entries(), 1);
      EXPECT_LE(holders().size(), 5);
    }
  });
}

TEST_F(AuditHandover, IsCopiedAgainAfterAPowerCutThatCostsADisk) {
  run([&] {
    const std::vector<std::string> before = holders();
    for (const auto& [name, api] : apis) cluster.world.node(name).crash();
    cluster.world.node(before[0]).wipe();
    for (const auto& [name, api] : apis) cluster.world.node(name).restart();
    sleep_for(Seconds(60));
    replace_disk(before[1]);
    sleep_for(Seconds(15));
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, IsCopiedOnceASiteThatWasCutOffIsBack) {
  OperatedCluster::run([&] {
    send("PUT", "/v1/users/mallory", "a2");
    cluster.world.links().set_filter([&](const Address& from, const Address& to, Packet&) {
      const auto is_inside = [&](const Address& address) {
        return std::ranges::any_of(cluster.world.nodes(), [&](const world::Node& node) {
          return node.site() == "a" && node.address() == address;
        });
      };
      return is_inside(from) == is_inside(to);
    });
    sleep_for(Seconds(60));
    ASSERT_EQ(holders(), std::vector<std::string>{"a2"});
    cluster.world.links().set_filter({});
    sleep_for(Seconds(30));
    EXPECT_EQ(holders().size(), 2);
    replace_disk("a2");
    sleep_for(Seconds(15));
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, OnFullDisksHoldsUpADrainButNoRestart) {
  run([&] {
    const auto fill_others = [&](Bytes taken) {
      for (const auto& [name, api] : apis) {
        if (name != "a2") cluster.world.node(name).drive().set_taken_by_others(taken);
      }
    };
    fill_others(32 * kGiB);
    wait_until_may_stop("a2");
    send("POST", "/v1/workers/a2/drain");
    EXPECT_FALSE(comes_to_be("a2", "drained"));
    fill_others(0);
    EXPECT_TRUE(comes_to_be("a2", "drained"));
  });
}

class AuditOnFullDisks : public AuditHandover, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(ItsWorkerStops, AuditOnFullDisks, testing::Bool());

TEST_P(AuditOnFullDisks, LosesNoEntry) {
  run([&] {
    const auto fill = [&](Bytes taken) {
      for (const auto& [name, api] : apis) cluster.world.node(name).drive().set_taken_by_others(taken);
    };
    const auto is_logged = [&] {
      return send("GET", "/v1/audit").dump().find("nobody") != std::string::npos;
    };
    fill(32 * kGiB);
    std::ignore = capture([&] { send("DELETE", "/v1/users/nobody", "a2"); });
    sleep_for(Seconds(5));
    EXPECT_TRUE(is_logged());
    if (GetParam()) {
      cluster.at("a2", [&](Worker&) { return apis.at("a2")->settle_logs(), Status(); }).value();
      cluster.world.node("a2").crash();
    }
    fill(0);
    if (GetParam()) cluster.world.node("a2").restart();
    sleep_for(Seconds(30));
    replace_disk("a2");
    sleep_for(Seconds(15));
    EXPECT_TRUE(is_logged());
  });
}

TEST_F(AuditHandover, OfARingThatWasCutShortHoldsUpNoDrain) {
  run([&] {
    world::Drive& drive = cluster.world.node("a2").drive();
    world::Drive::Snapshot damaged = drive.snapshot();
    auto& ring = damaged.files.at("audit/admin+changes");
    ring.bytes.resize(ring.bytes.size() - 10);
    ring.synced_size = std::ssize(ring.bytes);
    drive.roll_back(damaged);
    send("POST", "/v1/workers/a2/drain", "a1");
    EXPECT_TRUE(comes_to_be("a2", "drained"));
    EXPECT_EQ(entries(), 1);
  });
}

TEST_F(AuditHandover, IsNotOfferedToAFullHeirAtEveryLook) {
  run([&] {
    std::map<std::string, std::string> heirs;
    for (const auto& [name, api] : apis) {
      if (name != "a2") heirs[sha256("admin+changes/" + name)] = name;
    }
    world::Node& full = cluster.world.node(heirs.begin()->second);
    full.drive().set_taken_by_others(32 * kGiB);
    Index offers = 0;
    cluster.world.links().set_filter([&](const Address&, const Address& to, Packet& packet) {
      offers += to == full.address() && packet.header.find("admin+changes.inherited") != std::string::npos;
      return true;
    });
    send("POST", "/v1/workers/a2/drain");
    for (int look = 0; look < 5; ++look) EXPECT_TRUE(comes_to_be("a2", "drained"));
    cluster.world.links().set_filter({});
    EXPECT_EQ(offers, 1);
  });
}

TEST_F(AuditHandover, KeepsTheLatestOfTooManyAndPushesOutNoOthers) {
  run([&] {
    const auto flood = [&](Worker& worker) -> Status {
      pb::KeepAudit copy;
      copy.set_ring("admin+changes.inherited");
      copy.set_inherited(true);
      for (int i = 0; i < 6000; ++i) {
        *copy.mutable_lines() += fmt::format("\n{{\"time_s\":{},\"request\":\"{:x>1000}\"}}", 6000 - i, "");
      }
      return capture([&] {
        worker.services()
            .rpc.call<pb::AuditKept>(cluster.world.node("a2").address(), copy, Seconds(60))
            .value();
      });
    };
    cluster.at("a1", flood).value();
    const auto& files = cluster.world.node("a2").drive().files();
    const std::string& inherited = files.at("audit/admin+changes.inherited").bytes;
    EXPECT_LE(std::ssize(inherited), 4 * kMiB);
    EXPECT_NE(inherited.find(":6000,"), inherited.npos);
    EXPECT_EQ(holders().front(), "a2");
  });
}

}  // namespace
}  // namespace farsolve::node
