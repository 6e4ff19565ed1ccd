// `drain`, `may-stop` and `remove` say yes only once all that the worker holds is known to be elsewhere.

#include <gmock/gmock.h>

#include "farsolve/stripes.pb.h"
#include "tests/unit/node/api/operated_cluster.hpp"
#include "tests/unit/node/load_case_at_work.hpp"

namespace farsolve::node {
namespace {

using testing::HasSubstr;

class Leaving : public OperatedCluster {
 protected:
  using OperatedCluster::OperatedCluster;

  Json node_named(const std::string& name) {
    for (const Json document = send("GET", "/v1/cluster"); const Json& node : document["nodes"]) {
      if (node["name"] == name) return node;
    }
    return Json::object();
  }

  void retire(const std::vector<std::string>& names) {
    for (const std::string& name : names) send("POST", "/v1/workers/" + name + "/drain");
    for (const std::string& name : names) ASSERT_TRUE(comes_to_be(name, "drained")) << node_named(name);
    for (const std::string& name : names) cluster.world.node(name).wipe();
    for (const std::string& name : names) stop_and_remove(name);
    for (const std::string& name : names) EXPECT_TRUE(node_named(name).empty()) << name;
  }

  void fill(const std::string& name, double share) {
    world::Drive& drive = cluster.world.node(name).drive();
    drive.set_taken_by_others(Bytes(share * double(drive.space().total)));
  }

  void fill_all_but(const std::string& spared, double share) {
    for (const auto& [name, api] : apis) {
      if (name != spared) fill(name, share);
    }
  }

  void take_down(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).crash();
    for (const std::string& name : names) ASSERT_TRUE(comes_to_be(name, "down"));
  }

  std::string refusal_of(const std::string& method, const std::string& target, const std::string& via = "") {
    const auto reply = capture([&] { return send(method, target, via); });
    return reply ? "" : reply.error().message;
  }

  // Each through another worker. Returns how many were refused.
  Index send_at_once(const std::string& method, const std::vector<std::string>& names,
                     const std::string& tail) {
    const std::array entrances{"a1", "b1", "c1", "d1"};
    Index refused = 0;
    for_each_index(std::ssize(names), std::ssize(names), [&](Index i) {
      refused += !refusal_of(method, "/v1/workers/" + names[i] + tail, entrances[i % 4]).empty();
    }).value();
    return refused;
  }
};

class LeavingWithFlushedColumns : public Leaving {
 protected:
  static constexpr Index kOrder = 70, kHalf = kOrder / 2;

  void put_half(Index first) {
    std::vector<PieceRecord> records;
    for (const Part& part : system.parts) {
      MatrixPiece piece = MatrixPiece::whole({kOrder}, part.index);
      piece.columns = StridedRange::consecutive(first, kHalf);
      const Buffer bytes = Buffer::allocate(PieceRecord::size_of(piece, pb::FLOAT64));
      double* to = bytes.as<double>().data() + PieceRecord::kHeaderSize / kNumberBytes;
      for (Index i = 0; i < piece.rows; ++i)
        to = std::copy_n(&part.bytes.as<double>()[i * kOrder + first], kHalf, to);
      records.push_back(PieceRecord::seal(piece, bytes));
    }
    const auto put = [&](Worker& worker) {
      return capture([&] {
        worker.uploads().create("job", {kOrder}, {}, {}, {}, {.run = system.submission.run}).value();
        worker.uploads()
            .put_pieces({"job", {kOrder}, system.submission.run}, PieceRecord::join(records))
            .value();
      });
    };
    cluster.at("a1", put).value();
  }

  void keep_stripes_from_being_made() {
    cluster.world.links().set_filter([this](const Address&, const Address&, Packet& packet) {
      const std::uint64_t kind = message_kind<pb::StripeFragment>();
      return may_mend ||
             packet.header.find(reinterpret_cast<const char*>(&kind), 0, sizeof kind) == std::string::npos;
    });
  }

  bool gets_the_all_clear(Index tolerance = 3) {
    for (int look = 0; look < 240; ++look, sleep_for(Seconds(1))) {
      const Json figures = send("GET", "/v1/cluster", "b1")["protection"];
      if (figures["complete"] == true && figures["tolerance"] >= tolerance) return true;
    }
    return false;
  }

  void replace_disks(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  void restart(const std::vector<std::string>& names) {
    for (const std::string& name : names) cluster.world.node(name).crash();
    for (const std::string& name : names) cluster.world.node(name).restart();
    ASSERT_TRUE(world::eventually([&] { return cluster.formed(); }));
  }

  void expect_the_other_half_to_suffice() {
    put_half(kHalf);
    Submission unnamed = system.submission;
    unnamed.matrix_parts.reset();
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(system.rhs); }).value();
    const auto job = cluster.at("a1", [&](Worker& worker) { return worker.uploads().commit(unnamed); });
    EXPECT_TRUE(job) << job.error().message;
  }

  const System system = System("job", kOrder, 1).in_run("run");
  bool may_mend = false;
};

TEST_F(LeavingWithFlushedColumns, ByDrainsAtOnceLosesNone) {
  run([&] {
    put_half(0);
    retire({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, ForNewDisksInPairsLosesNone) {
  run([&] {
    put_half(0);
    for (const auto& [one, other] : {std::pair("b1", "c1"), {"d1", "a2"}, {"b2", "c2"}, {"d2", "a1"}}) {
      wait_until_may_stop(fmt::format("{},{}", one, other));
      cluster.world.node(one).wipe(), cluster.world.node(one).restart();
      replace_disk(other);
    }
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, ByDisksThatFailOneAfterAnotherLosesNone) {
  run([&] {
    put_half(0);
    for (const auto& [name, api] : apis) replace_disk(name), sleep_for(Seconds(30));
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, ByAMinorityOfDisksAtOnceLosesNone) {
  run([&] {
    put_half(0);
    for (const char* name : {"b1", "c1"}) cluster.world.node(name).wipe(), cluster.world.node(name).restart();
    replace_disk("d1");
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, HoldsBackTheAllClearUntilTheParityIsMended) {
  run([&] {
    put_half(0);
    keep_stripes_from_being_made();
    for (const char* name : {"b1", "c1", "d1"}) replace_disk(name);
    EXPECT_FALSE(gets_the_all_clear());
    EXPECT_THAT(send("GET", "/v1/may-stop?nodes=a2,b2,c2").value("reason", ""), HasSubstr("can spare only"));
    may_mend = true;
    ASSERT_TRUE(gets_the_all_clear());
    replace_disks({"a2", "b2", "c2"});
    wait_until_may_stop("b1,c1,d1");
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, HoldsBackTheAllClearOfAClusterThatHasGrown) {
  run([&] {
    const std::vector<std::string> newcomers{"a2", "b2", "c2", "d2"};
    for (const std::string& name : newcomers) retire({name});
    sleep_for(Seconds(20));
    put_half(0);
    keep_stripes_from_being_made();
    replace_disks(newcomers);
    EXPECT_FALSE(gets_the_all_clear());
    may_mend = true;
    ASSERT_TRUE(gets_the_all_clear());
    replace_disks({"b1", "c1", "d1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, AndStillDoesWhenItsWorkersHaveRestarted) {
  run([&] {
    const std::vector<std::string> newcomers{"a2", "b2", "c2", "d2"};
    for (const std::string& name : newcomers) retire({name});
    sleep_for(Seconds(20));
    put_half(0);
    keep_stripes_from_being_made();
    replace_disks(newcomers);
    restart({"a1", "b1", "c1", "d1"});
    EXPECT_FALSE(gets_the_all_clear());
  });
}

TEST_F(LeavingWithFlushedColumns, HoldsBackTheAllClearOfFourWorkersUntilEachPieceHasTwoCopies) {
  run([&] {
    for (const std::string name : {"a2", "b2", "c2", "d2"}) retire({name});
    sleep_for(Seconds(20));
    put_half(0);
    EXPECT_EQ(send("GET", "/v1/cluster")["protection"]["under_protected"], 0);
    const auto replace = [&](const std::string& name) {
      cluster.world.node(name).wipe(), cluster.world.node(name).restart();
      ASSERT_TRUE(comes_to_be(name, "live"));
    };
    fill_all_but("b1", 1);
    replace("b1"), fill("b1", 1);
    EXPECT_FALSE(gets_the_all_clear(1));
    fill_all_but("", 0);
    for (const std::string name : {"c1", "d1", "a1"}) {
      ASSERT_TRUE(gets_the_all_clear(1));
      replace(name);
    }
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, GivesThemParityThoughOnlyOneWorkerTakesThem) {
  run([&] {
    for (const std::string name : {"a2", "b2", "c2", "d2"}) send("POST", "/v1/workers/" + name + "/drain");
    take_down({"b1", "c1", "d1"});
    put_half(0);
    for (const char* name : {"b1", "c1", "d1"}) cluster.world.node(name).restart();
    replace_disk("a1");
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, GetsTheAllClearAfterARestartOnFullDisks) {
  run([&] {
    put_half(0);
    fill_all_but("", 1);
    restart({"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"});
    EXPECT_TRUE(gets_the_all_clear());
  });
}

TEST_F(LeavingWithFlushedColumns, ThatMakeWholePartsHoldsBackTheAllClearToo) {
  run([&] {
    const System large = System("job", 384, 1).in_run("run");
    cluster.upload("a1", large).value();
    ASSERT_TRUE(gets_the_all_clear());
    replace_disks({"b1", "c1", "d1"});
    ASSERT_TRUE(gets_the_all_clear());
    replace_disks({"a2", "b2", "c2"});
    cluster.at("a1", [&](Worker& worker) { return worker.uploads().put_rhs_part(large.rhs); }).value();
    const auto job = cluster.commit("a1", large);
    EXPECT_TRUE(job) << job.error().message;
  });
}

TEST_F(LeavingWithFlushedColumns, RaisesNoAlarmForPartsThatAreStillBeingStored) {
  run([&] {
    const auto watch = [&] {
      for (;;) EXPECT_EQ(send("GET", "/v1/cluster", "b1")["protection"]["under_protected"], 0);
    };
    cluster.world.conditions().work_time = Seconds(0.2);
    race({[&] { cluster.upload("a1", System("job", 384, 1).in_run("run")).value(); }, watch}).value();
  });
}

TEST_F(LeavingWithFlushedColumns, HoldsBackADrainUntilTheParityIsMended) {
  run([&] {
    put_half(0);
    keep_stripes_from_being_made();
    send("POST", "/v1/workers/b1/drain");
    EXPECT_FALSE(comes_to_be("b1", "drained"));
    EXPECT_THAT(node_named("b1").value("drain_waits_for", ""), HasSubstr("parity"));
    may_mend = true;
    retire({"b1"});
    expect_the_other_half_to_suffice();
  });
}

TEST_F(LeavingWithFlushedColumns, WaitsForRoomAndSaysSo) {
  run([&] {
    put_half(0);
    fill_all_but("", 1);
    EXPECT_THAT(send("GET", "/v1/may-stop?nodes=b1,c1").value("reason", ""), HasSubstr("no room"));
    fill_all_but("", 0);
    wait_until_may_stop("b1,c1");
  });
}

TEST_F(LeavingWithFlushedColumns, ByRemovalTakesADrainThatHasEnded) {
  run([&] {
    send("POST", "/v1/workers/b1/drain");
    ASSERT_TRUE(comes_to_be("b1", "drained"));
    send("DELETE", "/v1/workers/b1/drain");
    sleep_for(Seconds(10));
    put_half(0);
    take_down({"b1", "c1"});
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/b1"), HasSubstr("open upload"));
    cluster.world.node("c1").wipe(), cluster.world.node("c1").restart();
    ASSERT_TRUE(comes_to_be("c1", "live"));
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/b1"), HasSubstr("open upload"));
    send("POST", "/v1/workers/b1/drain");
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/b1"), HasSubstr("open upload"));
    cluster.world.node("b1").restart();
    retire({"b1"});
    expect_the_other_half_to_suffice();
  });
}

class LeavingWithACachedMatrix : public Leaving {
 protected:
  std::vector<store::Holding> parts() {
    const auto look = [](Worker& w) {
      return w.store().inventory(bucket_of(w, "matrix", "job"), store::Redundancy::two_copies,
                                 store::Pin::no);
    };
    return cluster.at("a1", look).value();
  }

  // Returns a holder of some of it. Disks that are over half full keep one copy.
  std::string cache_one_copy() {
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    fill_all_but("", 0.6);
    sleep_for(Seconds(300));
    EXPECT_EQ(parts().front().tolerance, 0);
    return std::ranges::max(parts(), {}, &store::Holding::holders).holders.front();
  }

  const System system{"job", 160, 1};
};

TEST_F(LeavingWithACachedMatrix, OnHalfFullDisksLosesNone) {
  run([&] {
    cache_one_copy();
    for (const auto& [name, api] : apis)
      wait_until_may_stop(name), sleep_for(Seconds(30)), replace_disk(name);
    EXPECT_EQ(parts().size(), system.parts.size());
  });
}

TEST_F(LeavingWithACachedMatrix, BesideOneFullDiskLosesNone) {
  run([&] {
    const std::string full = cache_one_copy();
    wait_until_may_stop(full);
    replace_disk(full);
    fill(full, 0.95);
    retire({"b1", "c1"});
    EXPECT_EQ(parts().size(), system.parts.size());
  });
}

TEST_F(LeavingWithACachedMatrix, WaitsForRoomAndSaysSo) {
  run([&] {
    const std::string holder = cache_one_copy();
    // So that it is not evicted.
    const auto at_work = keep_load_case_at_work(cluster, "case", {160}, "job");
    fill_all_but(holder, 1);
    EXPECT_THAT(send("GET", "/v1/may-stop?nodes=" + holder).value("reason", ""),
                HasSubstr("room for the last copy"));
    send("POST", "/v1/workers/" + holder + "/drain");
    EXPECT_FALSE(comes_to_be(holder, "drained"));
    EXPECT_THAT(node_named(holder).value("drain_waits_for", ""), HasSubstr("of job job"));
    fill_all_but(holder, 0.6);
    retire({holder});
    EXPECT_EQ(parts().size(), system.parts.size());
  });
}

TEST_F(LeavingWithACachedMatrix, ByRemovalTakesForce) {
  run([&] {
    const std::string holder = cache_one_copy();
    take_down({holder});
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/" + holder), HasSubstr("stored matrices"));
    EXPECT_EQ(node_named(holder)["state"], "down");
    EXPECT_EQ(send("DELETE", "/v1/workers/" + holder + "?force=true"), (Json{{"on_record", true}}));
  });
}

TEST_F(LeavingWithACachedMatrix, ThatAForcedRecoveryHasLostTakesNoForce) {
  run([&] {
    cache_one_copy();
    take_down({"a2", "b2", "c2", "d2"});
    cluster.etcd.rebuild(), sleep_for(Seconds(60));
    send("POST", "/v1/recovery?force=true"), sleep_for(Seconds(120));
    ASSERT_LT(parts().size(), system.parts.size());
    take_down({"d1"});
    EXPECT_EQ(refusal_of("DELETE", "/v1/workers/d1"), "");
  });
}

TEST_F(Leaving, ForNewDisksInTurnLosesNoRowsOfAnOpenUpload) {
  run([&] {
    const System system("job", 640, 1);
    cluster.upload("a1", system).value();
    for (const auto& [name, api] : apis) wait_until_may_stop(name), replace_disk(name);
    const auto job = cluster.commit("a1", system);
    EXPECT_TRUE(job) << job.error().message;
  });
}

TEST_F(Leaving, ByRemovalOfADeadMinorityNeedsNoForce) {
  run([&] {
    const System system("job", 160, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
    take_down({"b1", "c1", "d1"});
    for (const std::string name : {"b1", "c1", "d1"})
      EXPECT_EQ(send("DELETE", "/v1/workers/" + name), (Json{{"on_record", true}}));
  });
}

TEST_F(Leaving, ByRemovalWhileHalfAreDownTakesForce) {
  run([&] {
    take_down({"a2", "b2", "c2", "d2"});
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/a2"), HasSubstr("--force"));
    EXPECT_EQ(node_named("a2")["state"], "down");
    send("DELETE", "/v1/workers/a2?force=true");
    EXPECT_TRUE(node_named("a2").empty());
  });
}

TEST_F(Leaving, ByDrainsAtOnceDoesNotGetPastTheGuard) {
  run([&] { EXPECT_GT(send_at_once("POST", {"b1", "b2", "c1", "c2", "d1", "d2"}, "/drain"), 0); });
}

TEST_F(Leaving, ByRemovalKeepsTwoSites) {
  run([&] {
    for (const char* name : {"d2", "d1", "c2", "c1", "b2"}) stop_and_remove(name);
    take_down({"b1"});
    EXPECT_THAT(refusal_of("DELETE", "/v1/workers/b1"), HasSubstr("two sites"));
  });
}

TEST_F(Leaving, ByRecoverLeavesNeitherOneSiteNorTwoUnevenOnes) {
  run([&] {
    take_down({"b1", "b2", "c1", "c2", "d1", "d2"});
    EXPECT_THAT(refusal_of("POST", "/v1/recovery?without=b2,c1,c2,d1,d2"), HasSubstr("too many"));
    EXPECT_THAT(refusal_of("POST", "/v1/recovery?without=b1,b2,c1,c2,d1,d2"), HasSubstr("two sites"));
    for (const char* name : {"b1", "b2"}) cluster.world.node(name).restart();
    sleep_for(Seconds(20));
    send("POST", "/v1/recovery?without=c1,c2,d1,d2");
  });
}

class LeavingSitesOfOne : public Leaving {
 protected:
  LeavingSitesOfOne() : Leaving(1) {}

  void drain_half() {
    for (const std::string name : {"c1", "d1"}) send("POST", "/v1/workers/" + name + "/drain");
    for (const std::string name : {"c1", "d1"}) ASSERT_TRUE(comes_to_be(name, "drained"));
  }

  void solve() {
    const System system("job", 64, 1);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
    cluster.result("a1", "job").value();
  }
};

TEST_F(LeavingSitesOfOne, ByRemovalOfADrainedHalfNeedsNoForce) {
  run([&] {
    drain_half(), solve();
    cluster.world.node("c1").crash(), cluster.world.node("c1").restart(), sleep_for(Seconds(30));
    take_down({"c1", "d1"});
    for (const std::string name : {"c1", "d1"}) EXPECT_EQ(refusal_of("DELETE", "/v1/workers/" + name), "");
  });
}

TEST_F(LeavingSitesOfOne, ByRemovalTakesForceIfTheStoreHasNeededTheDrainedWorkerSince) {
  run([&] {
    drain_half(), take_down({"b1"}), solve(), take_down({"c1"});
    ASSERT_THAT(refusal_of("DELETE", "/v1/workers/c1"), HasSubstr("--force"));
    for (const char* name : {"b1", "c1"}) cluster.world.node(name).restart();
    for (const char* name : {"c1", "d1"}) ASSERT_TRUE(comes_to_be(name, "drained"));
    take_down({"c1", "d1"});
    EXPECT_EQ(refusal_of("DELETE", "/v1/workers/c1"), "");
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

TEST_F(LeavingSitesOfOne, ByRemovalTakesForceIfOnlyTheDrainedWorkersOldCopiesAreLeft) {
  run([&] {
    for (const std::string name : {"b1", "d1"}) send("POST", "/v1/workers/" + name + "/drain");
    sleep_for(Seconds(10)), solve();
    send("DELETE", "/v1/workers/b1/drain"), drain_half();
    // Nobody asks for the cluster's state from here on.
    cluster.world.node("b1").wipe(), sleep_for(Seconds(60));
    cluster.world.node("a1").wipe(), cluster.world.node("c1").crash(), cluster.world.node("b1").restart();
    sleep_for(Seconds(60));
    ASSERT_THAT(refusal_of("DELETE", "/v1/workers/c1"), HasSubstr("--force"));
    for (const char* name : {"a1", "c1"}) cluster.world.node(name).restart();
    EXPECT_TRUE(cluster.result("a1", "job"));
  });
}

class LeavingSitesOfFour : public Leaving {
 protected:
  LeavingSitesOfFour() : Leaving(4) {}
};

TEST_F(LeavingSitesOfFour, ByRemovalsAtOnceDoesNotGetPastTheGuard) {
  run([&] {
    for (const char* name : {"b4", "c4", "d4", "b3", "c3", "d3"}) stop_and_remove(name);
    take_down({"b2", "c2", "d2"});
    EXPECT_THAT(refusal_of("POST", "/v1/recovery?without=b2,c2,d2"), HasSubstr("without those workers"));
    EXPECT_EQ(send_at_once("DELETE", {"b2", "c2", "d2"}, ""), 1);
  });
}

}  // namespace
}  // namespace farsolve::node
