// Paths to a verdict that need a cluster's insides: held solves that are damaged, and models.
#include <gmock/gmock.h>

#include "job/coordinator/epoch/held_system.hpp"
#include "numeric/verdict/local_system.hpp"
#include "tests/models/tabulated.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

constexpr Index kOrder = 96;

class Verdicts : public testing::Test {
 protected:
  Verdicts() {
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"})
      cluster.launchers[name] = name[0] == 'd' ? &at_one_site : &launcher;
  }

  void fill(const char* family) {
    examples::make_example(family, kOrder, 1).value()->fill(0, a.as<double>(), b.as<double>());
  }

  void on_a_worker(const std::function<void(Worker&)>& body) {
    cluster.at("a1", [&](Worker& worker) { return capture([&] { body(worker); }); }).value();
  }

  pb::Job solve_as_model(const std::string& id) {
    const matrix::TabulatedModel tabulated(kOrder, pb::FLOAT64, a, b);
    Submission submission{.job_id = id, .shape = {1}, .model = tabulated.model, .computes_rhs = true};
    submission.options.set_panel_width(8);  // so that all workers take part
    on_a_worker([&](Worker& worker) {
      worker.uploads().create(id, {1}, {}, {}, {}, {.model = tabulated.model}).value();
      worker.uploads().put_model_part(id, 0, sha256(tabulated.file.view()), tabulated.file).value();
      worker.uploads().commit(submission).value();
    });
    std::ignore = cluster.result("a1", id);
    return cluster.at("a1", [&](Worker& worker) { return worker.table().get(id); }).value();
  }

  const Buffer a = Buffer::allocate(kOrder * kOrder * kNumberBytes),
               b = Buffer::allocate(kOrder * kNumberBytes);
  matrix::TabulatedLauncher launcher, at_one_site;
  Cluster cluster{1};
};

TEST_F(Verdicts, AModelThatRoundsItsEntriesDoesNotHoldAFloatingBody) {
  cluster.run([&] {
    for (const auto& [family, state] : {std::pair("dam", pb::SOLVED), {"unsupported-balanced", pb::FAILED}}) {
      fill(family);
      for (double& entry : a.as<double>()) entry = float(entry);
      const pb::Job job = solve_as_model(family);
      EXPECT_EQ(job.state(), state) << job.reason();
      EXPECT_EQ(job.reason().find("rounded") != std::string::npos, state == pb::FAILED);
    }
  });
}

TEST_F(Verdicts, AModelsXAnswersOneProcessorsMatrixThoughAnotherDiffersInASingleRow) {
  at_one_site.kind = 2;
  cluster.run([&] {
    fill("dominant");
    for (Index odd = 40; odd < 60; odd += 2) {  // the commit's trial asks for none of these
      at_one_site.meddle = [odd](matrix::Indices rows, std::span<double> entries) {
        if (std::ranges::count(rows, odd) > 0) entries[0] += 1;
      };
      a.as<double>()[0] += 1;  // a new model, of which no rows are cached
      const std::string id = fmt::format("row-{}", odd);
      ASSERT_EQ(solve_as_model(id).state(), pb::SOLVED);
      const Buffer x = Buffer::copy_of(cluster.result("a1", id).value());
      for (Index i = 0; i < kOrder; ++i) {
        double rest = b.as<double>()[i];
        for (Index j = 0; j < kOrder; ++j) rest -= a.as<double>()[i * kOrder + j] * x.as<double>()[j];
        EXPECT_LE(std::abs(rest), 1e-10) << id << ", row " << i;
      }
    }
  });
}

TEST_F(Verdicts, AHeldSolveAnswersOnlyIfTheGateHasSeenTheRequestsOwnB) {
  cluster.run([&] {
    fill("dominant");
    const pb::Job job = solve_as_model("lu");
    on_a_worker([&](Worker& worker) {
      auto system = numeric::local_system<double>({a.as<double>().data(), kOrder, kOrder}, 16,
                                                  numeric::RowDistribution::cyclic(kOrder, 4, 8, 4));
      pb::solving::SolveHeld request;
      request.set_rhs_count(1);
      const job::HeldAnswer sound = job::held_system<double>(worker.services(), job, {system})(request, b);
      EXPECT_EQ(sound.x_sha256, sha256(sound.x.view()));

      // The search's copy of b has a wrong number, and the request has not.
      const double right = std::exchange(b.as<double>()[7], 99);
      system.multiply = [&, multiply = system.multiply](auto... arguments) {
        return b.as<double>()[7] = right, multiply(arguments...);
      };
      const auto damaged =
          capture([&] { return job::held_system<double>(worker.services(), job, {system})(request, b); });
      ASSERT_FALSE(damaged);
      EXPECT_EQ(damaged.error().code, Code::corrupt);
    });
  });
}

TEST_F(Verdicts, NoRoundedPartIsStoredBeforeTheJobSaysThatItHasOne) {
  cluster.run([&] {
    System system("cut", kOrder, 1);
    Part rounded = system.parts.back();
    system.parts.pop_back();
    for (double& entry : rounded.bytes.as<double>()) entry = float(entry);
    rounded.digest = sha256(rounded.bytes.view());
    cluster.upload("a1", system).value();
    sleep_for(Seconds(1));
    // The voters are cut off just as the part sets out for the store.
    world::World::Names voters;
    for (world::Node* voter : cluster.etcd.voters()) voters.push_back(voter->name());
    cluster.world.links().set_filter([&](const Address&, const Address&, Packet& packet) {
      if (packet.payload.view() == rounded.bytes.view() && !voters.empty())
        cluster.world.partition(std::exchange(voters, {}));
      return true;
    });
    std::ignore =
        cluster.once_at("a1", [&](Worker& worker) { return worker.uploads().put_matrix_part(rounded); });
    cluster.world.links().set_filter({});
    cluster.world.heal();
    const auto stored = cluster.at("a1", [](Worker& worker) { return worker.uploads().stored_parts("cut"); });
    ASSERT_EQ(stored->matrix.size(), system.parts.size() + 1);
    EXPECT_TRUE(cluster.at("a1", [](Worker& worker) { return worker.table().get("cut"); })
                    ->uploads(0)
                    .looks_rounded());
  });
}

}  // namespace
}  // namespace farsolve::node
