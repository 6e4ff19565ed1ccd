#include "control/membership/worker_registry.hpp"

#include "control/etcd/keys.hpp"
#include "tests/unit/control/cluster.hpp"

namespace farsolve::control {
namespace {

// Lets something happen, once, while an answer is on its way.
class InterruptedEtcd final : public KeyValue {
 public:
  explicit InterruptedEtcd(KeyValue& etcd) : etcd_(etcd) {}

  Result<Outcome> commit(const Transaction& transaction) override { return late(etcd_.commit(transaction)); }
  Result<Outcome> peek(const std::vector<Read>& reads) override { return commit({.reads = reads}); }
  std::vector<std::string> reachable_voters() override { return etcd_.reachable_voters(); }
  bool reaches_sites(Index count) override { return etcd_.reaches_sites(count); }
  void set_crowded(bool) override {}

  std::function<void()> meanwhile;

 private:
  Result<Outcome> late(Result<Outcome> answer) {
    if (const auto event = std::exchange(meanwhile, {})) event();
    return answer;
  }

  KeyValue& etcd_;
};

class AForgottenRegistry : public testing::Test {
 protected:
  void with_registry(const std::function<void()>& body) {
    cluster.run([&] {
      cluster
          .on("a1",
              [&](Worker& worker) {
                registry.emplace(etcd.emplace(worker.etcd));
                return capture([&] { registry->refresh(latest(), 0), body(); });
              })
          .value();
    });
  }

  Revision latest() { return cluster.etcd.entries(KeyRange::only(kRegistryKey)).at(0).modified; }
  static void drain(pb::WorkerRecord& record) { record.set_draining(true); }

  Cluster cluster;
  std::optional<InterruptedEtcd> etcd;
  std::optional<WorkerRegistry> registry;
};

TEST_F(AForgottenRegistry, DoesNotTakeTheChangesThatItHadAskedForAsAllTheWorkers) {
  with_registry([&] {
    WorkerRegistry(*etcd).edit("b1", drain);
    etcd->meanwhile = [&] { registry->forget(); };
    registry->refresh(latest(), 0);
    registry->refresh(latest(), 0);
    EXPECT_EQ(registry->workers().size(), cluster.names.size());
  });
}

TEST_F(AForgottenRegistry, KeepsTheOtherWorkersWhenOneIsChangedBeforeAllAreRead) {
  with_registry([&] {
    registry->forget();
    registry->edit("b1", drain);
    EXPECT_EQ(registry->workers().size(), cluster.names.size());
    EXPECT_TRUE(registry->find("b1")->draining);
  });
}

TEST_F(AForgottenRegistry, TakesNoAnswerFromTheHistoryThatWasLost) {
  with_registry([&] {
    const auto old = cluster.etcd.snapshot();
    registry->edit("b1", drain);
    etcd->meanwhile = [&] { cluster.etcd.roll_back(old), registry->forget(); };
    registry->read_all();
    registry->refresh(latest(), 0);
    EXPECT_FALSE(registry->find("b1")->draining);
  });
}

}  // namespace
}  // namespace farsolve::control
