// Solves on held factors: who answers them, what they cost jobs, and what faults do to them.
#include <gmock/gmock.h>

#include "core/probe.hpp"
#include "job/held/held_solves.hpp"
#include "job/protocol/guests.hpp"
#include "job/worker/session/held_factors.hpp"
#include "tests/models/tabulated.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using pb::solving::SolvedHeld;
using world::eventually;

constexpr Index kOrder = 192;
constexpr std::array kWorkers{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};

class Held : public testing::TestWithParam<std::string> {
 protected:
  Held() {
    examples::make_example("dam", kOrder, 1).value()->fill(0, a.as<double>(), own_b.as<double>());
    for (const char* name : kWorkers) cluster.launchers[name] = &launchers[name];
    if (!is_resident()) cluster.settings.resident_share = 0;
    if (GetParam() == "rounds") cluster.settings.skeleton_from_n = 1, cluster.settings.fine_copy = 2;
  }

  bool is_resident() const { return GetParam() == "resident"; }

  void factor() {
    System system("lu", kOrder, 1, "dam");
    pb::JobOptions& options = system.submission.options;
    options.set_keep_s(1e6);
    options.set_panel_width(16);  // so that all workers take part
    options.set_method(GetParam() == "dense" || is_resident() ? pb::DENSE : pb::LOW_RANK);
    if (GetParam() == "computed") {
      send_model(options);
    } else {
      cluster.upload("a1", system).value(), cluster.commit("a1", system).value();
    }
    cluster.result("a1", "lu").value();
    job = cluster.at("a1", [](Worker& worker) { return worker.table().get("lu"); }).value();
  }

  void send_model(const pb::JobOptions& options) {
    const matrix::TabulatedModel tabulated(kOrder, pb::FLOAT64, a, own_b);
    const Submission submission{
        .job_id = "lu", .shape = {1}, .options = options, .model = tabulated.model, .computes_rhs = true};
    on("a1", [&](Worker& worker) {
      worker.uploads().create("lu", {1}, {}, {}, {}, {.model = tabulated.model}).value();
      worker.uploads().put_model_part("lu", 0, sha256(tabulated.file.view()), tabulated.file).value();
      worker.uploads().commit(submission).value();
    });
  }

  void on(const std::string& name, const std::function<void(Worker&)>& body) {
    cluster.at(name, [&](Worker& worker) { return capture([&] { body(worker); }); }).value();
  }

  // Checks any x that it gets, or with `multiplies` any product.
  Result<With<SolvedHeld>> ask(const std::string& via, bool transpose = false, const std::string& user = "",
                               Index host = 0) {
    constexpr Index kCount = 2;
    const Buffer b = Buffer::allocate(kOrder * kCount * kNumberBytes);
    for (double& entry : b.as<double>()) entry = this_runtime().random_fraction() - 0.5;
    pb::solving::SolveHeld request;
    *request.mutable_job() = job;
    request.set_user(user);
    request.set_host(host);
    request.set_multiplies(multiplies);
    request.set_rhs_count(kCount);
    request.set_transpose(transpose);
    request.set_rhs_sha256(sha256(b.view()));
    const auto reply = cluster.once_at(
        via, [&](Worker& worker) { return capture([&] { return worker.held_solves().solve(request, b); }); });
    const Buffer x = reply && !multiplies ? reply->payload : b, y = reply && multiplies ? reply->payload : b;
    for (Index place = 0; reply && place < kOrder * kCount; ++place) {
      const Index i = place / kCount;
      double rest = y.as<double>()[place], size = std::abs(rest);
      for (Index j = 0; j < kOrder; ++j) {
        const double term = a.as<double>()[transpose ? j * kOrder + i : i * kOrder + j] *
                            x.as<double>()[j * kCount + place % kCount];
        rest -= term, size += std::abs(term);
      }
      EXPECT_LE(std::abs(rest), 1e-13 * size);
    }
    return reply;
  }

  // As a client does. Returns how many load cases it took.
  Index insist(const std::string& via) {
    Index load_cases = 0;
    for (int tries = 0; tries < 60 && load_cases < 4; ++tries, sleep_for(Seconds(0.5))) {
      const auto reply = ask(via, tries % 2);
      if (reply) return load_cases;
      EXPECT_THAT(reply.error().code, testing::AnyOf(Code::unavailable, Code::failed))
          << reply.error().message;
      if (reply.error().code == Code::failed) ++load_cases, solve_load_case(via);
    }
    return ADD_FAILURE() << "no request was answered", load_cases;
  }

  pb::Job solve_load_case(const std::string& via) {
    System system(fmt::format("case-{}", ++cases), kOrder, 1, "dam");
    const std::string& id = system.submission.job_id;
    system.submission.matrix_parts.reset();
    system.submission.matrix_of = "lu";
    on(via, [&](Worker& worker) {
      worker.uploads().create(id, {kOrder}, "lu", {}, {}, {}).value();
      worker.uploads().put_rhs_part(system.rhs).value();
      worker.uploads().commit(system.submission).value();
    });
    cluster.result(via, id).value();
    return cluster.at(via, [&](Worker& worker) { return worker.table().get(id); }).value();
  }

  std::string host() {
    std::string name;
    on("a1", [&](Worker& worker) { name = worker.held_solves().hosts_of(job).at(0).name; });
    return name;
  }

  // The i-th of those at other sites than the host's.
  std::string far_from(const std::string& host, Index i) const {
    return kWorkers[(2 * (host[0] - 'a' + 1) + i) % kWorkers.size()];
  }

  bool holds_anything() {
    bool any = false;
    for (const char* name : kWorkers) {
      on(name, [&](Worker& worker) {
        any |= worker.held_solves().resident_bytes() > 0;
        worker.solver().inspect([&](const job::HeldFactors&, Epoch epoch) { any |= job::is_guest(epoch); });
      });
    }
    return any;
  }

  const Buffer a = Buffer::allocate(kOrder * kOrder * kNumberBytes),
               own_b = Buffer::allocate(kOrder * kNumberBytes);
  std::map<std::string, matrix::TabulatedLauncher> launchers;
  pb::Job job;
  Index cases = 0;
  bool multiplies = false;
  Cluster cluster{1};
};

INSTANTIATE_TEST_SUITE_P(Factors, Held,
                         testing::Values("resident", "dense", "low_rank", "rounds", "computed"),
                         [](const auto& info) { return info.param; });

TEST_P(Held, AnswerBothTranspositionsWithoutAJobAndAreLetGoWhenIdle) {
  cluster.run([&] {
    factor();
    for (Index i = 0; i < 8; ++i) EXPECT_EQ(ask(kWorkers[i], i % 2)->message.resident(), is_resident());
    on("a1", [](Worker& worker) { EXPECT_EQ(worker.table().list()->size(), 1u); });
    EXPECT_TRUE(holds_anything());
    if (is_resident()) on("a1", [](Worker& worker) { worker.jobs().erase("lu").value(); });
    sleep_for(Seconds(40));
    EXPECT_FALSE(holds_anything());
    if (!is_resident()) ask("b1").value();
  });
}

class HeldModel : public Held {};
INSTANTIATE_TEST_SUITE_P(Factors, HeldModel, testing::Values("computed"));

TEST_P(HeldModel, AnswersNothingOnceARowHasChangedEverywhere) {
  cluster.run([&] {
    factor();
    ask("a1").value();
    sleep_for(Seconds(120));  // the workers close the model, and forget its bits
    ask("a1").value();
    sleep_for(Seconds(120));
    for (auto& [name, launcher] : launchers) {
      launcher.meddle = [](matrix::Indices rows, std::span<double> entries) {
        if (std::ranges::count(rows, 20) > 0) entries[0] = std::nextafter(entries[0], 9);
      };
    }
    const auto reply = ask("a1");
    ASSERT_FALSE(reply);
    EXPECT_THAT(reply.error().message, testing::HasSubstr("not deterministic"));
  });
}

TEST_P(Held, NeverDisturbALoadCaseOnTheSameFactors) {
  cluster.run([&] {
    factor();
    const auto keep_asking = [&] {
      for (;;) std::ignore = ask("b1");
    };
    const auto send_load_cases = [&] {
      for (int i = 0; i < 4; ++i) {
        sleep_for(Seconds(1 + 0.13 * i));
        const pb::Job ended = solve_load_case("c1");
        ASSERT_EQ(ended.attempts_size(), 1);
        EXPECT_TRUE(ended.attempts(0).reused_factors());
        EXPECT_EQ(ended.epoch(), ended.first_epoch());
      }
    };
    race({keep_asking, send_load_cases}).value();
    EXPECT_EQ(insist("b1"), 0);
  });
}

TEST_P(Held, OutliveAPauseACrashACutSiteAndTheLossOfAllMemory) {
  cluster.run([&] {
    factor();
    const std::string first = host(), via = far_from(first, 0), other = far_from(first, 2);
    const auto strike = [&](const std::function<void()>& fault) {
      Index load_cases = 0;
      side_by_side([&] { load_cases = insist(via) + insist(via); },
                   [&] { sleep_for(Seconds(0.01)), fault(); });
      return load_cases;
    };
    world::World& world = cluster.world;
    insist(via);
    for (const std::string& name : {first, other})
      EXPECT_EQ(strike([&] { world.node(name).pause(), sleep_for(Seconds(2)), world.node(name).resume(); }),
                0);
    for (const std::string& name : {other, first}) {
      EXPECT_LE(strike([&] { world.node(name).crash(); }), is_resident() ? 0 : 1);
      world.node(name).restart();
      EXPECT_TRUE(eventually([&] { return cluster.formed(); }));
    }
    EXPECT_LE(strike([&] { world.partition({first.substr(0, 1)}); }), is_resident() ? 0 : 1);
    world.heal();
    for (const char* name : kWorkers) world.node(name).restart();
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(1)), cluster.formed(); }));
    EXPECT_EQ(insist(via), is_resident() ? 0 : 1);
  });
}

TEST_P(Held, GiveOnlyRightProductsWhileEachWorkerInTurnIsKilled) {
  cluster.run([&] {
    factor();
    multiplies = true;
    for (const bool transpose : {false, true}) ask("a1", transpose).value();
    for (Index i = 0; i < std::ssize(kWorkers); ++i) {
      const std::string via = far_from(kWorkers[i], 0);
      insist(via);
      bool is_killed = false;
      const auto keep_asking = [&] {
        for (Index asked = 0; !is_killed; ++asked) std::ignore = ask(via, asked % 2);
      };
      side_by_side(keep_asking, [&] {
        sleep_for(Seconds(0.1 + 0.017 * double(i)));
        cluster.world.node(kWorkers[i]).crash(), is_killed = true;
      });
      EXPECT_LE(insist(via), is_resident() ? 0 : 1);
      cluster.world.node(kWorkers[i]).restart();
      EXPECT_TRUE(eventually([&] { return cluster.formed(); }));
    }
  });
}

TEST_P(Held, AFloodOfOneUserIsRefusedAndAnotherIsServed) {
  cluster.run([&] {
    factor();
    constexpr Index kFlood = 80;
    Index refused = 0;
    Scope flood;
    for (Index i = 0; i < kFlood; ++i) flood.spawn([&] { refused += !ask("a1", false, "ann"); });
    ASSERT_TRUE(eventually([&] { return refused > 0; }));
    ask("a1", false, "bob").value();
    if (!is_resident()) {
      EXPECT_GT(flood.size(), kFlood / 2) << "the other user waited for the flood";
    }
  });
}

using Resident = Held;
INSTANTIATE_TEST_SUITE_P(Factors, Resident, testing::Values("resident"));

TEST_P(Resident, PassesItsFactorsToFurtherHostsWhichDoWithoutThemIfNeedBe) {
  cluster.run([&] {
    factor();
    const std::string first = host(), via = far_from(first, 0);
    ask(via).value();
    const Index before = probe_counts()["held.copied_factors"];
    for_each_index(3, 3, [&](Index i) { ask(via, i % 2, "", 1 + i).value(); }).value();
    ask(via, false, "", 5).value();
    EXPECT_EQ(probe_counts()["held.copied_factors"], before + 3);
  });
}

TEST_P(Resident, DoesNotTakeTheRoomOfAnotherThatIsInUse) {
  cluster.settings.resident_share = 6.0 * kMiB / cluster.memory;
  cluster.run([&] {
    factor();
    EXPECT_TRUE(ask("a1")->message.resident());
    job.set_input_digest("as if it were another matrix");
    EXPECT_FALSE(ask("a1")->message.resident());
    sleep_for(Seconds(15));
    EXPECT_TRUE(ask("a1")->message.resident());
    on(host(), [](Worker& worker) { EXPECT_LT(worker.held_solves().resident_bytes(), 6 * kMiB); });
  });
}

}  // namespace
}  // namespace farsolve::node
