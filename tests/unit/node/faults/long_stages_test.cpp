// What a fault costs a job whose ordering, merging or single batch takes far longer than its budget.
#include "control/etcd/keys.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "job/worker/session/held_factors.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using world::eventually;

constexpr double kBudgetS = 20;

class LongStage : public testing::Test {
 protected:
  LongStage() { cluster.settings.max_lost_work_s = kBudgetS; }

  pb::Job job() {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all())[0]).job();
  }

  void submit(pb::Method method, Index n, const std::string& example, Seconds work_time) {
    System system("job", n, 1, example);
    system.submission.options = options;
    system.submission.options.set_method(method);
    system.submission.options.set_panel_width(16);
    cluster.upload("a1", system).value();
    set_work_time(work_time);
    cluster.commit("a1", system).value();
  }

  void set_work_time(Seconds time) { cluster.world.conditions().work_time = time; }

  void run_until(const std::function<bool(const pb::Job&)>& is_due) {
    for (; !is_due(job()); sleep_for(Seconds(0.05))) ASSERT_FALSE(control::has_ended(job().state()));
  }

  void refine_for_two_budgets(pb::Method method) {
    submit(method, 320, "dam", Seconds(0.02));
    run_until([](const pb::Job& job) { return job.progress().phase() == "refining"; });
    set_work_time(Seconds(method == pb::DENSE ? 1 : 1.5));  // low rank makes fewer calls
    run_until([](const pb::Job& job) { return job.timing().refine_s() > 2 * kBudgetS; });
  }

  void crash_and_finish(const std::set<std::string>& victims) {
    for (const std::string& name : victims) cluster.world.node(name).crash();
    set_work_time(Seconds(0.001));
    ASSERT_TRUE(eventually([&] { return job().state() == pb::SOLVED; }));
    EXPECT_EQ(job().attempts_size(), 1);
    EXPECT_FALSE(job().recoveries().empty());
  }

  double lost_s() {
    double sum = 0;
    for (const pb::Job ended = job(); const pb::Recovery& one : ended.recoveries()) sum += one.lost_work_s();
    return sum;
  }

  std::vector<store::Holding> saved_replies() {
    const auto list = [](Worker& worker) {
      return worker.store().inventory(bucket_name("replies", "job"), store::Redundancy::full, store::Pin::no);
    };
    return cluster.at(cluster.world.node("a1").up() ? "a1" : "b1", list).value();
  }

  Index counted(const std::string& path) { return probe_counts()[path] - before[path]; }

  Cluster cluster{1};
  pb::JobOptions options;
  std::map<std::string, std::int64_t> before = probe_counts();
};

class LongBatch : public LongStage, public testing::WithParamInterface<std::tuple<pb::Method, bool>> {};
INSTANTIATE_TEST_SUITE_P(ByMethodAndTransposition, LongBatch,
                         testing::Combine(testing::Values(pb::DENSE, pb::LOW_RANK), testing::Bool()));

TEST_P(LongBatch, GoesOnUnderTheNextCoordinatorAndLeavesNothingOnTheDisks) {
  options.set_transpose(std::get<1>(GetParam()));
  cluster.settings.fine_copy = 2;
  cluster.run([&] {
    refine_for_two_budgets(std::get<0>(GetParam()));
    crash_and_finish({job().coordinator()});
    EXPECT_LT(lost_s(), kBudgetS);
    EXPECT_GT(counted("solve.restored_replies"), 0);
    EXPECT_EQ(counted("solve.saved_replies_were_not_asked_for"), 0);
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(5)), saved_replies().empty(); }));
  });
}

TEST_F(LongStage, RepliesThatTheStoreHasLostAreAskedForAgainAndReportedAsLost) {
  cluster.run([&] {
    refine_for_two_budgets(pb::DENSE);
    for (const store::Holding& block : saved_replies())
      cluster.at("a1", [&](Worker& worker) { return worker.store().erase(block.id), Status(); }).value();
    sleep_for(Seconds(2));
    crash_and_finish({job().coordinator()});
    EXPECT_GT(counted("solve.saved_replies_were_lost"), 0);
    EXPECT_GT(lost_s(), kBudgetS);
  });
}

class LongHelpers : public LongStage {
 protected:
  static constexpr Index kOrder = 320, kLoads = 12;

  LongHelpers() { cluster.settings.batch_bytes = 4 * kOrder * kNumberBytes; }

  static System with_many_loads(const std::string& id) {
    System system(id, kOrder, 1, "dam");
    const Shape shape{kOrder, kLoads};
    const Buffer b = Buffer::allocate(shape.rhs_size());
    for (Index i = 0; i < kOrder * kLoads; ++i) b.as<double>()[i] = std::sin(double(i));
    system.rhs = {id, shape, 0, sha256(b.view()), b};
    system.submission.shape = shape;
    system.submission.rhs_parts = {system.rhs.digest};
    system.submission.options.set_method(pb::LOW_RANK);
    system.submission.options.set_panel_width(16);
    return system;
  }

  void refine_slowly(const System& system) {
    cluster.upload("a1", system).value();
    set_work_time(Seconds(0.02));
    cluster.commit("a1", system).value();
    run_until([](const pb::Job& job) { return job.progress().phase() == "refining"; });
    set_work_time(Seconds(1));
  }
};

// In a load case all batches are the helpers'. Its record comes first.
TEST_F(LongHelpers, UnsavedBatchesCountAsLostOnlyForWhatIsRepeated) {
  cluster.settings.max_lost_work_s = 100;
  System load_case = with_many_loads("case");
  load_case.parts.clear(), load_case.submission.matrix_parts.reset(), load_case.submission.matrix_of = "job";
  cluster.run([&] {
    submit(pb::LOW_RANK, kOrder, "dam", Seconds(0.001));
    cluster.result("a1", "job").value();
    refine_slowly(load_case);
    run_until([](const pb::Job& job) { return job.progress().unsaved_refinement_s() > 0; });
    const double whole_s = job().progress().unsaved_refinement_s();
    cluster.world.node(job().coordinator()).crash();
    ASSERT_TRUE(eventually([&] { return job().state() == pb::SOLVED; }, Seconds(600)));
    EXPECT_GT(counted("solve.started_from_kept_iterates"), 0);
    EXPECT_GT(lost_s(), 0);
    EXPECT_LT(lost_s(), whole_s);
  });
}

TEST_F(LongHelpers, GoOnFromTheirIteratesAfterAPowerCut) {
  cluster.run([&] {
    refine_slowly(with_many_loads("job"));
    run_until([](const pb::Job& job) { return job.attempts(0).passes() >= 3; });
    ASSERT_EQ(job().progress().solved_rhs_count(), 0);
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) node.restart();
    crash_and_finish({});
    ASSERT_GT(counted("solve.helper_refined_batch"), 0);
    EXPECT_GE(counted("solve.started_from_kept_iterates"), counted("solve.helper_refined_batch"));
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(5)), saved_replies().empty(); }));
  });
}

class LongSharedPasses : public LongStage, public testing::WithParamInterface<pb::Method> {};
INSTANTIATE_TEST_SUITE_P(ByMethod, LongSharedPasses, testing::Values(pb::DENSE, pb::LOW_RANK));

TEST_P(LongSharedPasses, LeaveALoadCaseItsIteratesWhenTheirCoordinatorIsLost) {
  const auto record = [&](const std::string& id) {
    const auto entries = cluster.etcd.entries(control::KeyRange::only(control::kJobs.key(id)));
    return control::decode<pb::JobRecord>(entries.at(0)).job();
  };
  cluster.run([&] {
    submit(GetParam(), 320, "dam", Seconds(0.02));
    cluster.result("a1", "job").value();
    std::vector<System> loads;
    for (const char* id : {"one", "two", "three"}) {
      System& load = loads.emplace_back(id, 320, 2 + loads.size(), "dam");
      load.parts.clear();
      load.submission.matrix_parts.reset();
      load.submission.matrix_of = "job";
      cluster.upload("a1", load).value();
    }
    for_each_index(3, 3, [&](Index i) { cluster.commit("a1", loads[i]).value(); }).value();
    set_work_time(Seconds(1));
    ASSERT_TRUE(eventually([&] { return counted("solve.joint_call") >= 1; }, Seconds(600)));
    const auto is_well_on = [&](const System& load) {
      const pb::Job seen = record(load.submission.job_id);
      return !seen.attempts().empty() && seen.attempts(0).passes() >= 4;
    };
    ASSERT_TRUE(eventually([&] { return std::ranges::any_of(loads, is_well_on); }, Seconds(600)));
    cluster.world.node(record("one").coordinator()).crash();
    set_work_time(Seconds(0.001));
    for (const System& load : loads)
      ASSERT_TRUE(eventually([&] { return record(load.submission.job_id).state() == pb::SOLVED; }));
    EXPECT_GE(counted("solve.started_from_kept_iterates"), 2);
  });
}

TEST_F(LongStage, AShortOneSavesNothing) {
  cluster.settings.max_lost_work_s = 600;
  cluster.run([&] {
    submit(pb::LOW_RANK, 320, "dam", Seconds(0.001));
    cluster.result("a1", "job").value();
    EXPECT_EQ(counted("solve.saved_replies"), 0);
  });
}

TEST_F(LongStage, AnOrderingGoesOnUnderTheNextCoordinator) {
  options.set_transpose(true);  // which takes more passes
  cluster.run([&] {
    submit(pb::LOW_RANK, 640, "dam", Seconds(1.5));
    run_until([](const pb::Job& job) { return job.progress().saved_replies_size() >= 2; });
    ASSERT_EQ(job().progress().activity(), "ordering the unknowns");
    const double ordered_s = job().progress().early().ordering_s();
    crash_and_finish({job().coordinator()});
    EXPECT_LT(lost_s(), ordered_s);
    EXPECT_GE(counted("solve.restored_replies"), 2);
    EXPECT_EQ(counted("solve.saved_replies_were_not_asked_for"), 0);
  });
}

TEST_F(LongStage, TheMergingOfALevelIsSavedAndNotDoneAgain) {
  cluster.settings.skeleton_from_n = 1;
  cluster.settings.twins = 0;
  cluster.run([&] {
    submit(pb::LOW_RANK, 1200, "parter", Seconds(0.2));
    run_until([](const pb::Job& job) { return job.progress().phase() == "factoring"; });
    set_work_time(Seconds(1));
    run_until([&](const pb::Job&) { return counted("rounds.saved_merge") >= 20; });
    sleep_for(Seconds(1));
    crash_and_finish({job().coordinator(), "b2", "c2"});
    EXPECT_GT(counted("rounds.restored_merge"), 0);
    EXPECT_EQ(counted("rounds.twins_disagreed"), 0);
  });
}

TEST_F(LongStage, CompressingWaitsForASlowStore) {
  cluster.settings.twins = 0;
  cluster.run([&] {
    submit(pb::LOW_RANK, 1200, "dam", Seconds(0.2));
    run_until([](const pb::Job& job) { return job.progress().activity() == "compressing the matrix"; });
    cluster.world.conditions().sync_time = Seconds(3);
    run_until([](const pb::Job& job) { return job.progress().early().strips() >= 66; });
    cluster.world.conditions().sync_time = world::Conditions().sync_time;
    for (world::Node& node : cluster.world.nodes()) node.lose_power();
    for (world::Node& node : cluster.world.nodes()) node.restart();
    crash_and_finish({});
    EXPECT_LT(lost_s(), kBudgetS);
  });
}

// As when other jobs have taken the memory since the rounds began.
TEST_F(LongStage, RoundsThatRunShortOfMemoryStopAndAreTakenUpLater) {
  cluster.settings.skeleton_from_n = 1;
  cluster.run([&] {
    submit(pb::LOW_RANK, 1200, "parter", Seconds(0.5));
    run_until([](const pb::Job& job) { return job.progress().early().tasks() > 0; });
    MemoryLedger::Permit others;
    const auto starve = [&](Worker& worker) {
      return others = worker.services().memory.note(cluster.memory), Status();
    };
    cluster.at("b2", starve).value();
    EXPECT_TRUE(eventually([&] { return control::is_paused(job()); }, Seconds(30)));
    EXPECT_TRUE(job().reason().find("taken the memory of b2") != std::string::npos) << job().reason();
    others.reset();
    set_work_time(Seconds(0.001));
    EXPECT_TRUE(eventually([&] { return job().state() == pb::SOLVED; }, Seconds(300)));
  });
}

TEST_F(LongStage, CompressingIsNoStallWhileStripsAreMade) {
  cluster.settings.stall_timeout_s = 25;
  cluster.settings.max_lost_work_s = 600;
  cluster.run([&] {
    submit(pb::LOW_RANK, 1200, "dam", Seconds(0.1));
    run_until([](const pb::Job& job) { return job.progress().phase() == "factoring"; });
    ASSERT_GT(job().timing().load_s(), 1.5 * cluster.settings.stall_timeout_s);
    EXPECT_EQ(job().stalls(), 0);
  });
}

}  // namespace
}  // namespace farsolve::node
