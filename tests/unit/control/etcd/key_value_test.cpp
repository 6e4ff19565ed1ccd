#include <gtest/gtest.h>
#include <unistd.h>

#include "control/etcd/etcd_client.hpp"
#include "control/voter/etcd_process.hpp"
#include "core/runtime/event_loop.hpp"
#include "net/tls/authority.hpp"
#include "tests/world/simulated_etcd.hpp"

// One contract for the real etcd and the simulated one, so that the simulation can be trusted.
namespace farsolve::control {
namespace {

using Body = std::function<void(KeyValue&)>;

void with_simulated_etcd(const Body& body) {
  world::World world;
  world::SimulatedEtcd etcd(world, {"a"}, 1);
  world::Node& node = world.add_node("worker", "a");
  world.run([&] {
    node.run([&] { body(*etcd.connect(node)); });
    world.shut_down();
  });
}

void with_real_etcd(const Body& body) {
  // A loopback address of this process's own, so that any port is free.
  const std::string host =
      fmt::format("127.{}.{}.{}", 64 + (getpid() >> 16), (getpid() >> 8) & 255, getpid() & 255);
  const VoterConfig voter{"voter1", "a", host + ":23790", host + ":23800"};
  const auto folder = std::filesystem::temp_directory_path() / ("farsolve-etcd-" + host);
  const std::shared_ptr<void> tidy_up(nullptr, [&](void*) { remove_all(folder); });
  EventLoop loop(1);
  block_on(loop, [&] {
    const Credentials both = net::tls::Authority().issue("node", {host}, std::chrono::days(1));
    EtcdProcess process(loop, {voter, folder, folder.string() + ".run", {voter}, false, both});
    const auto etcd = connect_to_etcd(loop, {.name = "worker", .site = "a", .voters = {voter}, .tls = both});
    while (!etcd->commit({})) ASSERT_TRUE(process.running());
    body(*etcd);
  });
}

class KeyValueContract : public testing::TestWithParam<void (*)(const Body&)> {};

INSTANTIATE_TEST_SUITE_P(Etcd, KeyValueContract, testing::Values(with_real_etcd, with_simulated_etcd),
                         [](const auto& info) { return info.index == 0 ? "Real" : "Simulated"; });

TEST_P(KeyValueContract, WritesOnlyIfEveryConditionHoldsAndReadsEitherWay) {
  GetParam()([](KeyValue& etcd) {
    const Transaction create{
        .conditions = {{"k", 0}}, .puts = {{"k", "one"}}, .reads = {{KeyRange::only("k")}}};
    const Entry first = etcd.commit(create)->single(0);
    EXPECT_EQ(first.value, "one");
    EXPECT_EQ(first.created, first.modified);

    const Outcome again = etcd.commit(create).value();
    EXPECT_FALSE(again.held);
    EXPECT_EQ(again.single(0).modified, first.modified);
    EXPECT_EQ(again.revision, first.modified);

    EXPECT_FALSE(
        etcd.commit({.conditions = {{"k", first.modified}, {"absent", 1}}, .erasures = {KeyRange::only("k")}})
            ->held);
    const Entry second =
        etcd.commit({.conditions = {{"k", first.modified}}, .puts = {{"k", "two"}}, .reads = create.reads})
            ->single(0);
    EXPECT_EQ(second.created, first.created);
    EXPECT_EQ(second.modified, first.modified + 1);
    EXPECT_EQ(etcd.reachable_voters(), std::vector<std::string>{"voter1"});
  });
}

TEST_P(KeyValueContract, RangesAreSortedLimitedFilteredAndErased) {
  GetParam()([](KeyValue& etcd) {
    const std::string binary("\0\xff", 2);
    const Revision early =
        etcd.commit({.conditions = {{"p", 0}}, .puts = {{"p/c", ""}, {"p/a", binary}, {"p0", ""}, {"p", ""}}})
            ->revision;
    etcd.commit({.conditions = {{"p/b", 0}}, .puts = {{"p/b", ""}}}).value();
    const KeyRange all = KeyRange::under("p/");
    const Outcome seen = etcd.peek({{all}, {all, 2}, {all, 0, early}, {KeyRange::only("q")}}).value();
    EXPECT_EQ(seen.revision, early + 1);
    EXPECT_EQ(seen.reads.at(0).size(), 3);
    EXPECT_EQ(seen.single(0).value, binary);
    EXPECT_EQ(seen.reads.at(1).back().key, "p/b");
    EXPECT_EQ(seen.reads.at(2).size(), 1);
    EXPECT_EQ(seen.single(2).key, "p/b");
    EXPECT_EQ(seen.single(3).modified, 0);
    EXPECT_EQ(etcd.commit({.erasures = {all}, .reads = {{{"p", "q"}}}})->reads.at(0).size(), 2);
  });
}

TEST_P(KeyValueContract, CarriesLargeRepliesAndRefusesHopelessRequests) {
  GetParam()([](KeyValue& etcd) {
    const std::string large(kMiB, 'x');
    for (char name = '0'; name < '6'; ++name)
      etcd.commit({.puts = {{std::string("p/") + name, large}}}).value();
    EXPECT_EQ(etcd.peek({{KeyRange::under("p/")}})->reads.at(0).at(5).value, large);
    EXPECT_EQ(etcd.commit({.puts = {{"k", large + large.substr(300 * kKiB)}}}).error().code, Code::invalid);
    EXPECT_EQ(etcd.commit({.puts = {{"k", ""}}, .erasures = {KeyRange::only("k")}}).error().code,
              Code::invalid);
  });
}

}  // namespace
}  // namespace farsolve::control
