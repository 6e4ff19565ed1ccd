#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "core/probe.hpp"
#include "store/store.hpp"
#include "tests/world/world.hpp"

namespace farsolve::store {

using Names = std::vector<std::string>;

struct Block {
  BlockId id;
  Buffer bytes;
};

// FARSOLVE_SEEDS asks for a longer search.
inline std::uint64_t seeds(std::uint64_t usual) {
  const char* wanted = std::getenv("FARSOLVE_SEEDS");
  return wanted ? std::stoull(wanted) : usual;
}

// Tells whether a rare path ran during this object's life.
class Probe {
 public:
  explicit Probe(std::string name) : name_(std::move(name)), before_(probe_counts()[name_]) {}
  Index count() const { return probe_counts()[name_] - before_; }

 private:
  std::string name_;
  Index before_;
};

// Simulated workers that run only the store. The test plays the directory and the job table.
class Cluster {
 public:
  enum class Upkeep { off, on };

  explicit Cluster(std::uint64_t seed, const std::vector<Index>& site_sizes = {4, 4, 4, 4},
                   Upkeep upkeep = Upkeep::off)
      : upkeep_(upkeep), world(seed) {
    for (std::size_t site = 0; site < site_sizes.size(); ++site) {
      sites_.push_back(fmt::format("site{}", site));
      for (Index i = 0; i < site_sizes[site]; ++i) add_worker(sites_.back());
    }
  }

  std::string add_worker(const std::string& site) {
    const std::string name = fmt::format("w{:04}", members_.size());
    members_[name] = {.name = name, .site = site, .address = name};
    world::Node& node = world.add_node(name, site);
    node.boot([this, &node] { serve(node); });
    return name;
  }

  void run(const std::function<void()>& body) {
    world.run([&] {
      for (const std::string& name : names()) wait_until_open(name);
      body();
    });
  }

  // Calls `body` with the worker's store, in that worker's process.
  template <class Body>
  auto on(const std::string& name, Body body) {
    std::optional<decltype(body(std::declval<Store&>()))> result;
    wait_until_open(name);
    world.node(name).run([&] { result.emplace(body(*stores_.at(name))); });
    return *std::move(result);
  }
  Store* store(const std::string& name) { return stores_[name]; }

  Block block(const std::string& bucket, Index index, Bytes size = 100'001) {
    const Buffer bytes = Buffer::allocate(size);
    std::mt19937_64 random(world.timeline().random());
    std::ranges::generate(bytes.as<std::uint64_t>(), std::ref(random));
    std::ranges::generate(bytes.as<char>().last(size % 8), std::ref(random));
    return {{bucket, index, sha256(bytes.view())}, bytes};
  }

  Result<Receipt> put(const std::string& via, const Block& block) {
    return on(via, [&](Store& store) { return store.put(block.id, block.bytes); });
  }

  // Puts blocks 0, 1, ... side by side, each through some worker that is up.
  std::vector<Block> fill(const std::string& bucket, Index count, Bytes size = 100'001) {
    std::vector<Block> blocks;
    for (Index i = 0; i < count; ++i) blocks.push_back(block(bucket, i, size));
    for_each_index(count, 32, [&](Index i) { put(any(), blocks[i]).value(); }).value();
    return blocks;
  }

  std::vector<Holding> inventory(const std::string& bucket) {
    return on(any(), [&](Store& store) { return store.inventory(bucket); }).value();
  }

  Index count_protected(const std::string& bucket) {
    return std::ranges::count(inventory(bucket), true, &Holding::protected_fully);
  }

  testing::AssertionResult can_read(const std::vector<Block>& blocks, const std::string& via = {}) {
    const Status read = for_each_index(std::ssize(blocks), 16, [&](Index i) {
      const Buffer bytes =
          on(via.empty() ? any() : via, [&](Store& s) { return s.get(blocks[i].id); }).value();
      require(bytes.view() == blocks[i].bytes.view(), "get returns what was put");
    });
    return read ? testing::AssertionSuccess() : testing::AssertionFailure() << read.error().message;
  }

  Names names(const std::string& site = {}) const {
    Names names;
    for (const auto& [name, member] : members_) {
      if (site.empty() || member.site == site) names.push_back(name);
    }
    return names;
  }

  // `count` different workers that are up, starting with `first`.
  Names some(Index count, Names first = {}) {
    while (std::ssize(first) < count) {
      const std::string name = any();
      if (std::ranges::count(first, name) == 0) first.push_back(name);
    }
    return first;
  }

  std::string any() {
    const Names all = names();
    while (true) {
      const std::string& name = all[world.timeline().below(std::ssize(all))];
      if (world.node(name).up() && !world.node(name).paused() && members_[name].live) return name;
    }
  }

  void destroy(const Names& victims) {
    for (const std::string& name : victims) {
      world.node(name).wipe();
      members_[name].live = false;
    }
  }

  Member& member(const std::string& name) { return members_.at(name); }

  Bytes bytes_on_disks() {
    Bytes sum = 0;
    for (world::Node& node : world.nodes()) sum += node.drive().used();
    return sum;
  }

  std::function<Result<Retention>(const std::string&)> retention = [](const std::string&) {
    return Retention::keep;
  };
  std::optional<Retention> stale_hint;  // of every bucket, for whoever asks for no confirmation of that

  Names uninformed;  // have yet to read the directory

  struct View final : Directory {
    View(Cluster& cluster, std::string name) : cluster(cluster), name(std::move(name)) {}
    const Member& self() const override { return cluster.members_.at(name); }
    const Names& sites() const override { return cluster.sites_; }
    std::vector<Member> workers() const override {
      if (std::ranges::count(cluster.uninformed, name) > 0) return {self()};
      std::vector<Member> all;
      for (const auto& entry : cluster.members_) all.push_back(entry.second);
      return all;
    }
    Status refresh() const override {
      sleep_for(Seconds(0.05));
      std::erase(cluster.uninformed, name);
      return {};
    }
    Cluster& cluster;
    std::string name;
  };

 private:
  void serve(world::Node& node) {
    const View view(*this, node.name());
    Store store(node.runtime(), node.rpc(), node.disk(), view, Settings{});
    store.open().value();
    ++members_.at(node.name()).disk_mark;
    if (upkeep_ == Upkeep::on)
      store.maintain([this](const std::string& bucket, Retention confirm_from) {
        return stale_hint && *stale_hint < confirm_from ? *stale_hint : retention(bucket);
      });
    stores_[node.name()] = &store;
    disks_[node.name()] = &node.disk();
    const std::shared_ptr<void> on_exit(nullptr, [&](void*) { stores_[node.name()] = nullptr; });
    world::sleep_forever();
  }

  void wait_until_open(const std::string& name) {
    const auto is_open = [&] { return stores_[name] && disks_[name] == &world.node(name).disk(); };
    require(world::eventually(is_open), "the store opens");
  }

  Upkeep upkeep_;
  Names sites_;
  std::map<std::string, Member> members_;
  std::map<std::string, Store*> stores_;
  std::map<std::string, const Disk*> disks_;  // tell one process from the next

 public:
  world::World world;  // last, since its processes use the rest
};

// Runs `scenario` on a fresh cluster for each seed.
inline void for_seeds(std::uint64_t usual, const std::vector<Index>& site_sizes, Cluster::Upkeep upkeep,
                      const std::function<void(Cluster&)>& scenario) {
  for (std::uint64_t seed = 1; seed <= seeds(usual) && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed {}, sites of {}", seed, fmt::join(site_sizes, ", ")));
    Cluster cluster(seed, site_sizes, upkeep);
    cluster.run([&] { scenario(cluster); });
  }
}

inline void for_seeds(std::uint64_t usual, const std::function<void(Cluster&)>& scenario) {
  for_seeds(usual, {4, 4, 4, 4}, Cluster::Upkeep::off, scenario);
}

inline void for_seeds_with_upkeep(std::uint64_t usual, const std::function<void(Cluster&)>& scenario) {
  for_seeds(usual, {4, 4, 4, 4}, Cluster::Upkeep::on, scenario);
}

}  // namespace farsolve::store
