// Slabs get their parity while the rest of their matrix is still on its way.

#include "core/busy_cores.hpp"
#include "core/probe.hpp"
#include "tests/simulation/coded_matrix.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using simulation::CodedMatrix;

constexpr Index kOrder = 320;

class SlowUpload : public testing::Test {
 protected:
  SlowUpload() {
    system.submission.rereadable = true;
    system.submission.options.set_method(pb::LOW_RANK);
    cluster.settings.defer_parity_from_n = 0;
    coded.name_in(system.submission);
  }

  Buffer numbers() const {
    std::vector<Buffer> parts;
    for (const Part& part : system.parts) parts.push_back(part.bytes);
    return concatenate(parts);
  }

  void on(const std::string& name, const std::function<void(Worker&)>& body) {
    cluster.at(name, [&](Worker& worker) { return capture([&] { body(worker); }); }).value();
  }

  void send() {
    on("a1", [&](Worker& w) {
      w.uploads().create("job", system.submission.shape, "", {}, {}, {true}).value();
      w.uploads().put_cut({"job", {kOrder}}, coded.cut_sha256(), coded.cut_bytes()).value();
      w.uploads().put_rhs_part(system.rhs).value();
    });
    for_each_index(coded.cut().slabs(), 8, [&](Index i) {
      const Buffer bytes = coded.slab(i);
      Part slab{"job", {kOrder}, i, sha256(bytes.view()), bytes};
      slab.home = coded.cut().strip_of(i) % 2 == 0 ? "b1" : "c2";
      on(slab.home, [&](Worker& w) { w.uploads().put_slab(slab, coded.cut_sha256(), coded.sum(i)).value(); });
    }).value();
  }

  Index protected_slabs() {
    Index count = -1;  // for the cut
    on("a1", [&](Worker& w) {
      count += std::ranges::count(w.store().inventory(bucket_of(w, "matrix", "job")).value(), true,
                                  &store::Holding::protected_fully);
    });
    return count;
  }

  void await_acknowledgement() {
    EXPECT_TRUE(world::eventually([&] {
      return cluster.at("a1", [](Worker& w) { return w.jobs().status("job"); })->is_acknowledged();
    }));
  }

  Index passes(const std::string& path) { return probe_counts()[path] - before[path]; }

  System system{"job", kOrder, 1, "dam"};
  const CodedMatrix coded{numbers(), CodedMatrix::random_cut("job", kOrder, pb::FLOAT64, 7, 1)};
  Cluster cluster{1};
  std::map<std::string, std::int64_t> before = probe_counts();
};

TEST_F(SlowUpload, LeavesTheAcknowledgementNoParityToSend) {
  cluster.run([&] {
    send();
    sleep_for(Seconds(30));
    EXPECT_EQ(protected_slabs(), coded.cut().slabs());
    const auto sent = passes("store.parity_sent_in_batch");
    EXPECT_TRUE(cluster.commit("a1", system)->has_provisional());
    await_acknowledgement();
    EXPECT_EQ(passes("store.parity_sent_in_batch"), sent);
  });
}

TEST_F(SlowUpload, GetsNoParityFromBusyCoresOrAfterItsCommit) {
  const auto usual = std::exchange(cores_are_busy, [] { return true; });
  cluster.run([&] {
    send();
    sleep_for(Seconds(30));
    EXPECT_EQ(protected_slabs(), 0);
    cluster.commit("a1", system).value();
    sleep_for(Seconds(2));
    cores_are_busy = usual;
    await_acknowledgement();
    sleep_for(Seconds(30));
    EXPECT_EQ(passes("node.parity_sent_early"), 0);
  });
  cores_are_busy = usual;
}

}  // namespace
}  // namespace farsolve::node
