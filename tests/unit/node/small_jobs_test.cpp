// Many small jobs, and load cases on one matrix, in virtual time.
#include "control/etcd/keys.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

struct SmallJobCluster {
  explicit SmallJobCluster(std::uint64_t seed = 1) : cluster(seed) {}

  static System load_case(const std::string& id, const System& lender, examples::Seed seed) {
    System system(id, lender.submission.shape.n, seed);
    system.submission.matrix_parts.reset();
    system.submission.matrix_of = lender.submission.job_id;
    system.parts.clear();
    return system;
  }

  static Buffer numbers_of(const System& system) {
    std::vector<Buffer> all;
    for (const Part& part : system.parts) all.push_back(part.bytes);
    all.push_back(system.rhs.bytes);
    return concatenate(all);
  }

  Result<pb::Job> submit(const std::string& via, const System& system, const Buffer& numbers) {
    return cluster.at(
        via, [&](Worker& worker) { return worker.uploads().submit(system.submission, numbers, {}); });
  }

  pb::Job await(const std::string& via, const std::string& id) {
    for (;;) {
      const auto view =
          cluster.at(via, [&](Worker& worker) { return worker.jobs().status(id, Seconds(30)); });
      if (control::has_ended(view->job.state())) return view->job;
    }
  }

  pb::Job solve(const std::string& via, const System& system) {
    EXPECT_TRUE(control::is_acknowledged(submit(via, system, numbers_of(system)).value()));
    return await(via, system.submission.job_id);
  }

  void expect_right(const System& matrix, const System& loads) {
    const Buffer x = Buffer::copy_of(cluster.result("a1", loads.submission.job_id).value());
    const Buffer a = numbers_of(matrix);
    const Index n = matrix.submission.shape.n;
    for (Index i = 0; i < n; ++i) {
      double residual = loads.rhs.bytes.as<const double>()[i], size = std::abs(residual);
      for (Index j = 0; j < n; ++j) {
        const double term = a.as<const double>()[i * n + j] * x.as<const double>()[j];
        residual -= term, size += std::abs(term);
      }
      ASSERT_LE(std::abs(residual), 1e-11 * size) << loads.submission.job_id;
    }
  }

  const std::vector<std::string> names{"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"};
  Cluster cluster;
};

class SmallJobs : public testing::Test, public SmallJobCluster {};

// A seed's links and timers move one job by a tenth of a second, and the mean of all by a few thousandths.
TEST(SmallJob, UsuallyTakesUnderASecond) {
  constexpr std::uint64_t kSeeds = 96;
  std::map<std::string, double> mean_s;
  Index slow = 0;
  for (std::uint64_t seed = 1; seed <= kSeeds; ++seed) {
    SmallJobCluster each(seed);
    each.cluster.run([&] {
      for (const std::string& via : each.names) {
        const System system(via, 40, 1);
        const Instant began = now();
        EXPECT_EQ(each.solve(via, system).state(), pb::SOLVED);
        const double took_s = Seconds(now() - began).count();
        EXPECT_LT(took_s, 1.25) << via << " in seed " << seed;
        mean_s[via] += took_s / kSeeds, slow += took_s >= 1;
        each.expect_right(system, system);
      }
    });
  }
  EXPECT_LT(slow, 160);
  double mean_of_all_s = 0;
  for (const auto& [via, each_s] : mean_s) {
    EXPECT_LT(each_s, 0.97) << via;
    mean_of_all_s += each_s / double(mean_s.size());
  }
  EXPECT_LT(mean_of_all_s, 0.94);  // which leaves no room for one more round trip between the sites
}

TEST_F(SmallJobs, FortyTakeLittleLongerThanOne) {
  cluster.run([&] {
    const Instant began = now();
    for_each_index(40, 40, [&](Index i) {
      System system(std::to_string(i), 8, i);
      system.submission.user = i % 4 == 0 ? "light" : "busy";
      EXPECT_EQ(solve(names[i % names.size()], system).state(), pb::SOLVED);
    }).value();
    EXPECT_LT(Seconds(now() - began).count(), 4);
  });
}

// Epochs are numbered in the order in which jobs are let in, which their coordinators' clocks do not show.
TEST_F(SmallJobs, AtMostTwoOfABusyUsersStartWhileALightUsersWaits) {
  cluster.run([&] {
    constexpr Index kBusy = 20, kLight = 12;
    std::vector<Epoch> busy;
    std::vector<std::pair<Epoch, Epoch>> waits;
    const auto latest_epoch = [](Worker& worker) {
      return worker.etcd().commit({.reads = {{control::KeyRange::only(control::kEpochKey)}}});
    };
    for_each_index(kBusy + kLight, kBusy + kLight, [&](Index i) {
      const std::string& via = names[i % names.size()];
      System system(std::to_string(i), 8, i);
      system.submission.user = i < kBusy ? "busy" : fmt::format("light{}", i);
      system.submission.options.set_panel_width(4);  // which asks for all workers
      if (i < kBusy) return busy.push_back(solve(via, system).first_epoch());
      sleep_for(Seconds(0.7 * double(i - kBusy)));
      submit(via, system, numbers_of(system)).value();
      const Epoch before = std::atoll(cluster.at(via, latest_epoch)->single(0).value.c_str());
      waits.emplace_back(before, await(via, system.submission.job_id).first_epoch());
    }).value();
    Index most = 0;
    for (const auto& wait : waits) {
      const auto is_within = [&](Epoch epoch) { return wait.first < epoch && epoch < wait.second; };
      most = std::max<Index>(most, std::ranges::count_if(busy, is_within));
    }
    EXPECT_GE(most, 1) << "nobody waited";
    EXPECT_LE(most, 2);
  });
}

TEST_F(SmallJobs, ARepetitionIsTheSameJobAndWrongNumbersAreRefused) {
  cluster.run([&] {
    const System system("job", 8, 1), other("job", 8, 2);
    EXPECT_EQ(submit("a1", system, numbers_of(other)).error().code, Code::corrupt);
    EXPECT_EQ(submit("a1", system, system.rhs.bytes).error().code, Code::invalid);
    const pb::Job job = solve("a1", system);
    EXPECT_EQ(solve("b1", system).result_sha256(), job.result_sha256());
    EXPECT_EQ(submit("c1", other, numbers_of(other)).error().code, Code::conflict);
  });
}

TEST_F(SmallJobs, OneGoesOnInItsEpochWhenTheHolderOfTheRoleDies) {
  cluster.run([&] {
    const std::string holder =
        cluster.at("a1", [](Worker& worker) { return Result(worker.members().quorum()); })->coordinator;
    const std::string via = holder.front() == 'a' ? "b1" : "a1";
    const System system("job", 40, 1);
    submit(via, system, numbers_of(system)).value();
    cluster.world.conditions().work_time = Seconds(0.5);
    const auto look = [&] {
      return cluster.at(via, [](Worker& worker) { return worker.table().get("job"); });
    };
    ASSERT_TRUE(world::eventually([&] { return look()->state() == pb::RUNNING; }));
    const Epoch epoch = look()->epoch();
    cluster.world.node(holder).crash();
    const Instant died = now();
    const pb::Job job = await(via, "job");
    EXPECT_GT(Seconds(now() - died).count(), 6) << "the role has not moved meanwhile";
    EXPECT_EQ(job.state(), pb::SOLVED);
    EXPECT_EQ(job.epoch(), epoch);
  });
}

// A relay may bring a request to the process after the one that has had it.
TEST_F(SmallJobs, ADelegateThatRestartsAndIsAskedAgainBeginsAnotherEpoch) {
  cluster.run([&] {
    const std::string holder =
        cluster.at("a1", [](Worker& worker) { return Result(worker.members().quorum()); })->coordinator;
    const std::string delegate = holder.front() == 'a' ? "b1" : "a1";
    const auto look = [&] {
      return cluster.at(delegate, [](Worker& worker) { return worker.table().get("job"); }).value();
    };
    pb::Coordinate request;
    request.set_disk_mark(
        cluster.at(delegate, [](Worker& worker) { return Result(worker.members().self()); })->disk_mark);
    const System system("job", 40, 1);
    submit(delegate, system, numbers_of(system)).value();
    world::Node& node = cluster.world.node(delegate);
    node.set_slowdown(1000);
    while ((*request.mutable_job() = look()).state() == pb::QUEUED) continue;
    ASSERT_EQ(request.job().coordinator(), delegate);
    request.set_job_id("job");
    request.set_epoch(request.job().epoch());

    cluster.world.node(holder).pause();
    node.restart();
    node.set_slowdown(1);
    ASSERT_EQ(look().epoch(), request.epoch());
    node.run([&] { std::ignore = node.rpc().call<pb::Coordinating>(delegate, request, Seconds(2)); });
    EXPECT_GT(look().epoch(), request.epoch());
    cluster.world.node(holder).resume();
    EXPECT_EQ(await(delegate, "job").state(), pb::SOLVED);
    expect_right(system, system);
  });
}

class LoadCases : public SmallJobs, public testing::WithParamInterface<pb::Method> {};

TEST_P(LoadCases, ThatComeTogetherShareTheirPassesAndEachHasItsOwnAnswerAndVerdict) {
  cluster.run([&] {
    System lender("lender", 96, 1, "dam");
    lender.submission.options.set_method(GetParam());
    lender.submission.options.set_panel_width(16);
    ASSERT_EQ(solve("a1", lender).state(), pb::SOLVED);
    Instant began = now();
    solve("a1", load_case("alone", lender, 2));
    const Seconds alone = now() - began;

    constexpr Index kCases = 24, kHopeless = 13;
    std::vector<System> cases;
    for (Index i = 0; i < kCases; ++i) cases.push_back(load_case(std::to_string(i), lender, 3 + i));
    cases[kHopeless].submission.options.set_entry_error(0.09);
    began = now();
    for_each_index(kCases, kCases, [&](Index i) {
      const pb::Job job = solve(names[i % names.size()], cases[i]);
      EXPECT_EQ(job.state(), i == kHopeless ? pb::FAILED : pb::SOLVED) << job.reason();
      if (i == kHopeless) return;
      EXPECT_LT(Seconds(now() - began) / alone, 4);
      EXPECT_TRUE(job.attempts(0).reused_factors());
      expect_right(lender, cases[i]);
    }).value();
  });
}

INSTANTIATE_TEST_SUITE_P(Methods, LoadCases, testing::Values(pb::DENSE, pb::LOW_RANK));

}  // namespace
}  // namespace farsolve::node
