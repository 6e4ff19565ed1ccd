#include <gtest/gtest.h>

#include "core/disk/disk_monitor.hpp"
#include "farsolve/net.pb.h"
#include "net/paths/speed_watch.hpp"
#include "tests/world/world.hpp"

namespace farsolve::net {
namespace {

using world::eventually;
using world::Node;
using Numbered = pb::Hello;

class FixedDirectory final : public Directory {
 public:
  FixedDirectory(const std::vector<Member>& workers, const Member& self) : workers_(workers), self_(self) {}
  const Member& self() const override { return self_; }
  std::vector<Member> workers() const override { return workers_; }
  const std::vector<std::string>& sites() const override { return sites_; }

 private:
  const std::vector<Member>& workers_;
  const Member& self_;
  const std::vector<std::string> sites_{"a", "b", "c", "d"};
};

// Workers a1 to d3. Those numbered 1 are the lookouts.
class Paths : public testing::Test {
 protected:
  Paths() {
    for (const std::string site : {"a", "b", "c", "d"}) {
      for (const char* number : {"1", "2", "3"}) members_.push_back({site + number, site, site + number});
    }
    for (const Member& member : members_) {
      Node& node = world_.add_node(member.name, member.site);
      node.boot([this, &node, &member] { run_worker(node, member); });
    }
  }

  void run_worker(Node& node, const Member& member) {
    const FixedDirectory directory(members_, member);
    DiskMonitor disk(node.disk());
    disks_[member.name] = &disk;
    const auto service = node.rpc().serve<Numbered, Numbered>([this](const Numbered& request, Buffer) {
      ++served_[request.version()];
      sleep_for(Seconds(request.oldest_version()));
      return With{request};
    });
    const SpeedWatch watch(node.runtime(), node.rpc(), *node.router(), directory, disk.gauge(), {},
                           [&](const Troubles& troubles) { troubles_[member.name] = troubles; });
    world::sleep_forever();
  }

  void run(const std::function<void()>& body) {
    world_.run([&] { sleep_for(Seconds(3)), body(); });
  }

  bool call(const std::string& from, const std::string& to, Bytes size = 0, int takes_s = 0) {
    Numbered request;
    request.set_version(calls_++), request.set_oldest_version(takes_s);
    Node& node = world_.node(from);
    const Buffer payload = Buffer::copy_of(std::string(size, 'p'));
    return node.try_run([&] { node.rpc().call<Numbered>(to, request, Seconds(1000), payload).value(); }).ok();
  }

  // About 10 MB. Returns how long it took.
  Seconds transfer(const std::string& from, const std::string& to) {
    const Instant began = now();
    for_each_index(80, 8, [&](Index) { EXPECT_TRUE(call(from, to, 128 * kKiB)); }).value();
    return now() - began;
  }

  bool each_was_served_once() const {
    return served_.size() == calls_ &&
           std::ranges::all_of(served_, [](auto count) { return count.second == 1; });
  }
  bool soon_knows(const std::string& worker, const Troubles& troubles, double within_s) {
    return eventually([&] { return troubles_[worker] == troubles; }, Seconds(within_s));
  }

  const Troubles kBadLink{.bad_links = {{"a", "b"}}};
  std::vector<Member> members_;
  std::map<std::string, Troubles> troubles_;
  std::map<std::string, Disk*> disks_;
  std::map<std::uint32_t, Index> served_;
  std::uint32_t calls_ = 0;
  world::World world_{1, {.routed = true}};
};

TEST_F(Paths, CallsUnderWayOutliveTheDeathOfTheirLinkAndRunOnce) {
  run([&] {
    Scope callers;
    callers.spawn([&] { EXPECT_LT(transfer("a2", "b3"), Seconds(3)); });
    callers.spawn([&] { EXPECT_TRUE(call("b2", "a3", 0, 40)); });
    sleep_for(Seconds(0.2));
    world_.partition({"a"}, {"b"});
    EXPECT_TRUE(soon_knows("d3", kBadLink, 2));
    callers.join();
    world_.heal();
    EXPECT_TRUE(soon_knows("a2", {}, 2));
    transfer("a2", "b3");
    EXPECT_TRUE(each_was_served_once());
  });
}

TEST_F(Paths, ASlowLinkIsAvoidedUntilItRecovers) {
  run([&] {
    world_.links().shape("a", "b", {.bytes_per_s = 2.5e6});
    transfer("a2", "b3");
    ASSERT_TRUE(soon_knows("b2", kBadLink, 1));
    sleep_for(Seconds(100));
    EXPECT_LT(transfer("a2", "b3"), Seconds(1.5));  // the link would take 4 s
    world_.links().shape("a", "b", {});
    EXPECT_TRUE(soon_knows("b2", {}, 10));
    EXPECT_TRUE(each_was_served_once());
  });
}

TEST_F(Paths, ALossyLinkIsAvoidedUntilItRecovers) {
  run([&] {
    world_.links().shape("a", "b", {.loss = 0.2});
    ASSERT_TRUE(soon_knows("a3", kBadLink, 5));
    EXPECT_FALSE(soon_knows("a3", {}, 60));
    world_.links().shape("a", "b", {});
    EXPECT_TRUE(soon_knows("a3", {}, 12));
  });
}

TEST_F(Paths, NoLinkIsBadIfAllAreAsSlow) {
  run([&] {
    for (const Member& one : members_) {
      for (const Member& other : members_) {
        if (one.site < other.site) world_.links().shape(one.site, other.site, {.bytes_per_s = 2.5e6});
      }
    }
    transfer("a2", "b3"), transfer("c2", "a1");
    EXPECT_TRUE(troubles_.empty());
  });
}

TEST_F(Paths, PausedAndDeadMachinesAreNotTakenForABadLink) {
  run([&] {
    for (const char* name : {"b1", "b2", "b3"}) world_.node(name).pause();
    world_.node("c1").lose_power();
    Scope callers;
    callers.spawn([&] { transfer("a2", "b3"); });
    sleep_for(Seconds(20));
    for (const char* name : {"b1", "b2", "b3"}) world_.node(name).resume();
    callers.join();
    EXPECT_TRUE(troubles_.empty());
  });
}

TEST_F(Paths, RelaysThatDieOrPauseCostNoCall) {
  run([&] {
    world_.partition({"a"}, {"b"});
    ASSERT_TRUE(soon_knows("a2", kBadLink, 2));
    for (const char* name : {"c1", "c2", "c3", "d1", "d2", "d3"}) {
      for (const auto strike : {&Node::pause, &Node::crash}) {
        side_by_side([&] { EXPECT_LT(transfer("a2", "b3"), Seconds(6)); },
                     [&] { sleep_for(Seconds(0.3)), (world_.node(name).*strike)(); });
        world_.node(name).restart();
        sleep_for(Seconds(10));
      }
    }
    EXPECT_TRUE(each_was_served_once());
  });
}

TEST_F(Paths, ACallFailsSoonIfItsPeerRestartsBehindARelay) {
  run([&] {
    Instant restarted_at;
    side_by_side([&] { EXPECT_FALSE(call("a2", "b3", 0, 500)); },
                 [&] {
                   sleep_for(Seconds(1)), world_.partition({"a"}, {"b"});
                   sleep_for(Seconds(5)), world_.node("b3").restart();
                   restarted_at = now();
                 });
    EXPECT_LT(now() - restarted_at, Seconds(1));
  });
}

TEST_F(Paths, ASiteFlapsFromItsSecondCutUntilItIsSteady) {
  run([&] {
    for (const bool flaps : {false, true, true}) {
      world_.partition({"c"}), sleep_for(Seconds(5));
      world_.heal(), sleep_for(Seconds(5));
      EXPECT_EQ(troubles_["c3"].flapping_sites.contains("c"), flaps);
      EXPECT_EQ(troubles_["a3"].flapping_sites.size(), std::size_t(flaps));
    }
    EXPECT_TRUE(soon_knows("c3", {}, 15));
  });
}

TEST_F(Paths, ALookoutThatIsCutOffAloneDoesNotBlameItsSite) {
  run([&] {
    for (int round = 0; round < 3; ++round) {
      world_.partition({"c1"}), sleep_for(Seconds(5));
      world_.heal(), sleep_for(Seconds(5));
      EXPECT_EQ(troubles_["c3"], Troubles());
    }
  });
}

TEST_F(Paths, PausesAreNotTakenForASlowDisk) {
  run([&] {
    Node& node = world_.node("b2");
    node.drive().set_cap(50e6);
    node.spawn([&] {
      const Buffer bytes = Buffer::copy_of(std::string(16 * kMiB, 'b'));
      for (;;) disks_["b2"]->write("file", 0, {bytes}, Reuse::soon).value();
    });
    for (int round = 0; round < 10; ++round)
      sleep_for(Seconds(0.2)), node.pause(), sleep_for(Seconds(2)), node.resume();
    EXPECT_TRUE(troubles_.empty());
  });
}

TEST_F(Paths, ADiskIsSlowOnlyBesideOthersAndUntilItRecovers) {
  run([&] {
    const auto write_at = [&](const std::string& name) {
      const Buffer bytes = Buffer::copy_of(std::string(4 * kMiB, 'b'));
      world_.node(name).run([&] { disks_[name]->write("file", 0, {bytes}, Reuse::soon).value(); });
    };
    for (Node& node : world_.nodes()) node.drive().set_cap(5e6);
    write_at("b2"), sleep_for(Seconds(10));
    EXPECT_TRUE(troubles_.empty());

    for (Node& node : world_.nodes()) node.drive().set_cap(node.name() == "b2" ? 5e6 : 0);
    sleep_for(Seconds(10)), write_at("b2");
    ASSERT_TRUE(soon_knows("d2", {.slow_disks = {"b2"}}, 2));
    EXPECT_FALSE(soon_knows("d2", {}, 30));
    world_.node("b2").drive().set_cap(0);
    EXPECT_TRUE(soon_knows("d2", {}, 6));
  });
}

}  // namespace
}  // namespace farsolve::net
