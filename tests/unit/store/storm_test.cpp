#include "tests/unit/store/cluster.hpp"

// Writers and readers under random faults. Whatever a put confirmed must be there in the end.
namespace farsolve::store {
namespace {

class Storm {
 public:
  explicit Storm(Cluster& cluster) : cluster_(cluster), chance_(cluster.world.timeline()) {}

  void rage(Seconds duration) {
    // Only these ever lose data, so that the losses stay a minority however slow repair is.
    fragile_ = cluster_.some(3);
    cluster_.world.conditions().reset_chance = 0.002;
    Scope clients;
    for (int i = 0; i < 6; ++i) clients.spawn([this] { client(); });
    for (const Instant start = now(); now() - start < duration;) strike();
    cluster_.world.conditions().reset_chance = 0;
  }

  const std::vector<Block>& confirmed() const { return confirmed_; }

 private:
  void client() {
    for (;; sleep_for(Seconds(4 * chance_.fraction()))) {
      const std::string via = cluster_.names()[chance_.below(16)];
      const Block fresh = cluster_.block("matrix", chance_.below(200), chance_.below(60'000));
      (void)cluster_.world.node(via).try_run([&] {
        Store* store = cluster_.store(via);
        if (!store) return;
        if (store->put(fresh.id, fresh.bytes)) confirmed_.push_back(fresh);
        if (confirmed_.empty()) return;
        const Block old = confirmed_[chance_.below(std::ssize(confirmed_))];
        const auto bytes = store->get(old.id);
        EXPECT_TRUE(bytes ? bytes->view() == old.bytes.view() : bytes.error().code == Code::unavailable);
      });
    }
  }

  void strike() {
    world::World& world = cluster_.world;
    Names victims = cluster_.some(1 + chance_.below(5));
    const std::string site = fmt::format("site{}", chance_.below(4));
    switch (chance_.below(8)) {
      case 0:
        for (const std::string& name : victims) world.node(name).crash();
        break;
      case 1:
        for (const std::string& name : victims) world.node(name).pause();
        break;
      case 2:
        victims = cluster_.names();
        for (const std::string& name : victims) world.node(name).lose_power();
        break;
      case 3:
        victims = cluster_.names(site);
        world.partition({site});
        break;
      case 4:
        victims = cluster_.names(site);
        world.partition_one_way({site}, {});
        break;
      case 5:
        victims = fragile_;
        for (const std::string& name : victims) world.node(name).wipe();
        break;
      case 6:
        for (const std::string& name : victims) world.node(name).drive().set_capacity(0);
        break;
      default:
        for (const std::string& name : fragile_) world.node(name).drive().flip_random_bit();
        victims.clear();
    }
    linger_and_recover(victims);
  }

  void linger_and_recover(const Names& victims) {
    sleep_for(Seconds(5 * chance_.fraction()));
    if (chance_.happens(0.5)) {
      for (const std::string& name : victims) cluster_.member(name).live = false;
      sleep_for(Seconds(chance_.happens(0.2) ? 40 : 3));
    }
    cluster_.world.heal();
    for (world::Node& node : cluster_.world.nodes()) {
      node.resume();
      node.drive().set_capacity(kGiB);
      if (!node.up()) node.restart();
      cluster_.member(node.name()).live = true;
    }
    sleep_for(Seconds(2 * chance_.fraction()));
  }

  Cluster& cluster_;
  world::Timeline& chance_;
  Names fragile_;
  std::vector<Block> confirmed_;
};

TEST(Storm, LosesNothingConfirmedAndEndsFullyProtected) {
  for_seeds_with_upkeep(6, [](Cluster& cluster) {
    Storm storm(cluster);
    storm.rage(Seconds(90));
    EXPECT_GT(storm.confirmed().size(), 10);
    EXPECT_TRUE(cluster.can_read(storm.confirmed()));
    sleep_for(Seconds(400));  // a pass of the scrubber, and repair after it
    cluster.destroy(cluster.some(7));
    EXPECT_TRUE(cluster.can_read(storm.confirmed()));
  });
}

}  // namespace
}  // namespace farsolve::store
