// Who is blamed when a model's program goes wrong, and what the store keeps of it.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "control/etcd/keys.hpp"
#include "control/jobs/job_record.hpp"
#include "core/api/model.hpp"
#include "core/probe.hpp"
#include "farsolve/control.pb.h"
#include "sandbox/out_of_time.hpp"
#include "tests/models/tabulated.hpp"
#include "tests/unit/node/cluster.hpp"

namespace farsolve::node {
namespace {

using matrix::Indices;
using matrix::ModelFailure;
using testing::HasSubstr;
using world::eventually;

constexpr Index kOrder = 160;
constexpr Index kUnsampledRow = 20;  // the commit's trial does not ask for it

class Computed : public testing::Test {
 protected:
  Computed() {
    examples::make_example("dam", kOrder, 1).value()->fill(0, a.as<double>(), b.as<double>());
    for (const char* name : {"a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"})
      cluster.launchers[name] = &launchers[name];
  }

  Result<pb::Job> submit(const std::string& id = "job", const pb::JobOptions& more = {}) {
    const matrix::TabulatedModel tabulated(kOrder, pb::FLOAT64, a, b);
    Submission submission{
        .job_id = id, .shape = {1}, .options = more, .model = tabulated.model, .computes_rhs = true};
    submission.options.set_panel_width(16);  // so that all workers take part
    return cluster.at("a1", [&](Worker& w) {
      return capture([&] {
        const UploadPlan plan = w.uploads().create(id, {1}, {}, {}, {}, {.model = tabulated.model}).value();
        for (const Index part : plan.missing_model_parts)
          ++parts_sent,
              w.uploads().put_model_part(id, part, sha256(tabulated.file.view()), tabulated.file).value();
        return w.uploads().commit(submission).value();
      });
    });
  }

  // With the same b.
  void submit_load_case(const std::string& id, const std::string& matrix_of = "job") {
    System system(id, kOrder, 1, "dam");
    system.parts.clear();
    system.submission.matrix_parts.reset();
    system.submission.matrix_of = matrix_of;
    system.submission.options.set_panel_width(16);
    cluster.upload("a1", system).value();
    cluster.commit("a1", system).value();
  }

  // So that no worker remembers its bits.
  void restart_workers() {
    for (const auto& [name, launcher] : launchers) cluster.world.node(name).restart();
    ASSERT_TRUE(eventually([&] { return cluster.formed(); }));
  }

  void change_a_row_everywhere() {
    for (const auto& [name, launcher] : launchers) change_a_row(name);
    restart_workers();
  }

  // The new ones give another matrix.
  void renew_all_processors_but(const std::set<std::string>& kept) {
    for (auto& [name, launcher] : launchers) {
      if (!kept.contains(name)) launcher.kind = 2, change_a_row(name);
    }
    restart_workers();
  }

  void submit_and_cancel() {
    cluster.world.conditions().work_time = Seconds(0.7);
    submit().value();
    ASSERT_EQ(cluster.at("a1", [](Worker& w) { return w.jobs().cancel("job"); })->state(), pb::CANCELLED);
    cluster.world.conditions().work_time = Seconds(0.001);
  }

  pb::Job ending(const std::string& id = "job") {
    pb::Job job;
    const auto look = [&](Worker& w) { return w.jobs().status(id, Seconds(3)); };
    EXPECT_TRUE(eventually([&] { return control::has_ended((job = cluster.at("a1", look)->job).state()); },
                           Seconds(300)));
    return job;
  }

  void expect_solved(const std::string& id = "job") {
    const pb::Job job = ending(id);
    ASSERT_EQ(job.state(), pb::SOLVED) << job.reason();
    const Buffer x = Buffer::copy_of(cluster.result("a1", id).value());
    const Index loads = job.rhs_count();
    for (Index k = 0; k < kOrder * loads; ++k) {
      const Index i = k / loads;
      double rest = b.as<double>()[k], size = std::abs(rest);
      for (Index j = 0; j < kOrder; ++j) {
        const double term = a.as<double>()[i * kOrder + j] * x.as<double>()[j * loads + k % loads];
        rest -= term, size += std::abs(term);
      }
      ASSERT_LE(std::abs(rest), 1e-13 * size) << "row " << i;
    }
  }

  // With every request that has this row.
  void on_row(const std::string& worker, Index row, std::function<void(double& entry)> deed) {
    launchers[worker].meddle = [=](Indices rows, std::span<double> entries) {
      if (std::ranges::count(rows, row) > 0) deed(entries[0]);
    };
  }
  void change_a_row(const std::string& worker) {
    on_row(worker, kUnsampledRow, [](double& entry) { entry *= 1.001; });
  }
  void give_other_bits(const std::string& worker) {
    launchers[worker].meddle = [](Indices, std::span<double> entries) {
      for (double& entry : entries) entry *= 1.001;
    };
  }
  // With every request, or those that have this row.
  void run_out_of_time(const std::string& worker, std::optional<Index> row = {}) {
    launchers[worker].meddle = [row](Indices rows, std::span<double>) {
      if (!row || std::ranges::count(rows, *row) > 0)
        throw ModelFailure(pb::ModelFault::PROGRAM, fmt::format("the model {}", sandbox::kOutOfTime));
    };
  }
  void fail_always(const std::string& worker, pb::ModelFault::Blame blame) {
    launchers[worker].meddle = [blame](Indices, std::span<double>) {
      throw ModelFailure(blame, "it went wrong");
    };
  }

  const Buffer a = Buffer::allocate(kOrder * kOrder * kNumberBytes);
  Buffer b = Buffer::allocate(kOrder * kNumberBytes);
  std::map<std::string, matrix::TabulatedLauncher> launchers;
  Index parts_sent = 0;
  Cluster cluster{1};
};

TEST_F(Computed, AModelIsShownAsStoredIfOnlyTheLastOfManyJobsKeepsIt) {
  cluster.run([&] {
    pb::JobOptions keep_none;
    keep_none.set_keep_s(0);
    const pb::Job keeper = submit("z").value();
    submit("job", keep_none).value();
    expect_solved("z"), expect_solved();
    pb::MatrixUse spent;
    spent.set_phase(pb::MatrixUse::DONE);
    const auto look = [&](Worker& w) {
      for (const char* prefix : {"a", "b"}) {
        control::Transaction uses;
        for (int i = 0; i < 100; ++i) {
          uses.puts.push_back({control::use_key(control::matrix_id_of(keeper), prefix + std::to_string(i)),
                               control::encode(spent)});
        }
        w.etcd().commit(uses).value();
      }
      return w.jobs().status("job");
    };
    EXPECT_TRUE(cluster.at("a1", look)->matrix->stored);
  });
}

TEST_F(Computed, AModelIsShownWithItsLongestPinIfThatIsTheLastOfManyJobs) {
  cluster.run([&] {
    pb::JobOptions keep_a_week;
    keep_a_week.set_keep_s(7 * 86400);
    const std::string model = control::matrix_id_of(submit("z", keep_a_week).value());
    submit("a").value();
    expect_solved("z"), expect_solved("a");
    pb::MatrixUse spent;
    spent.set_phase(pb::MatrixUse::DONE);
    const auto look = [&](Worker& w) {
      for (int i = 0; i < 130; ++i)
        w.etcd()
            .commit({.puts = {{control::use_key(model, fmt::format("b{}", i)), control::encode(spent)}}})
            .value();
      return w.jobs().status("a");
    };
    const control::Tenure shown = cluster.at("a1", look)->matrix.value();
    EXPECT_TRUE(shown.pinned);
    EXPECT_EQ(shown.kept_until_s, ending("z").timing().ended_at_s() + keep_a_week.keep_s());
  });
}

TEST_F(Computed, OneWorkerThatLacksMemoryFailsNoJob) {
  fail_always("a1", pb::ModelFault::MEMORY);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, AMinorityWithALowerLimitOnMemoryFailsNoJob) {
  for (const char* name : {"a1", "b2", "c1"}) fail_always(name, pb::ModelFault::MEMORY);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, AModelThatOutgrowsAllWorkersFailsWhileAMinorityIsDown) {
  for (const auto& [name, launcher] : launchers)
    on_row(name, kUnsampledRow, [](double&) { throw ModelFailure(pb::ModelFault::MEMORY, "it grew"); });
  cluster.run([&] {
    submit().value();
    for (const char* name : {"b2", "c2", "d2"}) cluster.world.node(name).crash();
    EXPECT_EQ(ending().reason(), "it grew");
  });
}

TEST_F(Computed, HalfOfTheWorkersWithALowerLimitOnMemoryFailNoJob) {
  for (const char* name : {"a1", "a2", "b1", "b2"})
    launchers[name].limit = 64 * kMiB, fail_always(name, pb::ModelFault::MEMORY);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, TwoSlowWorkersOfTheCommonKindFailNoJob) {
  for (const char* name : {"c1", "d1"}) run_out_of_time(name);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, TwoSlowSitesFailNoJobThatIsSubmittedThere) {
  for (const char* name : {"a1", "a2", "b1", "b2"}) run_out_of_time(name);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, ATrialLooksBeyondTheFourSlowWorkersThatItAsksFirst) {
  for (const char* name : {"a1", "b1", "c1", "d1"}) run_out_of_time(name);
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, AModelThatHangsEverywhereFailsWhileAMinorityIsDownAndOneRunsNoModels) {
  for (const auto& [name, launcher] : launchers) run_out_of_time(name, kUnsampledRow);
  cluster.launchers.erase("d1");
  cluster.run([&] {
    submit().value();
    for (const char* name : {"b2", "c2", "d2"}) cluster.world.node(name).crash();
    EXPECT_THAT(ending().reason(), HasSubstr(sandbox::kOutOfTime));
  });
}

TEST_F(Computed, AModelFailsIfItHangsOnlyOutsideWholeParts) {
  for (auto& [name, launcher] : launchers) {
    launcher.meddle = [](Indices rows, std::span<double>) {
      if (std::ssize(rows) != computed_rows_per_part(kOrder))
        throw ModelFailure(pb::ModelFault::PROGRAM, fmt::format("the model {}", sandbox::kOutOfTime));
    };
  }
  cluster.run([&] {
    pb::JobOptions low_rank;
    low_rank.set_method(pb::LOW_RANK);
    EXPECT_EQ(submit("job", low_rank)->state(), pb::QUEUED);
    EXPECT_THAT(ending().reason(), HasSubstr(sandbox::kOutOfTime));
  });
}

TEST_F(Computed, IsExpectedToFailToLeaveOutWorkersThatAreSlowOnlyWhileTheyCompress) {
  for (const char* name : {"b2", "c2", "d2"}) {
    launchers[name].meddle = [](Indices rows, std::span<double>) {
      if (std::ssize(rows) != computed_rows_per_part(kOrder))
        throw ModelFailure(pb::ModelFault::PROGRAM, fmt::format("the model {}", sandbox::kOutOfTime));
    };
  }
  cluster.run([&] {
    pb::JobOptions low_rank;
    low_rank.set_method(pb::LOW_RANK);
    EXPECT_EQ(submit("job", low_rank)->state(), pb::QUEUED);
    const pb::Job job = ending();
    EXPECT_NONFATAL_FAILURE(EXPECT_EQ(job.reason(), ""), sandbox::kOutOfTime);
  });
}

class OneWorkerOfEight : public Computed, public testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(Computed, OneWorkerOfEight,
                         testing::Values("a1", "a2", "b1", "b2", "c1", "c2", "d1", "d2"));

TEST_P(OneWorkerOfEight, WhoseBitsDifferIsLeftOut) {
  give_other_bits(GetParam());
  const Index before = probe_counts()["model.left_out_odd_worker"];
  cluster.run([&] { submit().value(), expect_solved(); });
  EXPECT_EQ(probe_counts()["model.left_out_odd_worker"], before + 1);
}

TEST_P(OneWorkerOfEight, WithoutASandboxIsLeftOut) {
  cluster.launchers.erase(GetParam());
  cluster.settings.low_rank_from_n = 16;  // so that the coordinator samples rows
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_P(OneWorkerOfEight, ThatIsTooSlowForTheCpuLimitIsLeftOut) {
  run_out_of_time(GetParam());
  cluster.run([&] { submit().value(), expect_solved(); });
}

TEST_F(Computed, AKindOfProcessorThatIsTooSlowForTheCpuLimitIsLeftOut) {
  for (const char* name : {"d1", "d2"}) launchers[name].kind = 2, run_out_of_time(name);
  cluster.run([&] {
    EXPECT_THAT(submit()->matrix().computed().unfit_processors(), testing::ElementsAre(2));
    expect_solved();
  });
}

TEST_F(Computed, AModelThatHangsEverywhereFails) {
  cluster.run([&] {
    for (const auto& [id, row] : {std::pair("midway", kUnsampledRow), {"at-once", 0}}) {
      for (const auto& [name, launcher] : launchers) run_out_of_time(name, row);
      std::ignore = submit(id);
      EXPECT_THAT(ending(id).reason(), HasSubstr(sandbox::kOutOfTime));
    }
  });
}

TEST_P(OneWorkerOfEight, WhoseRowHasChangedFailsNoLoadCase) {
  cluster.run([&] {
    submit().value(), expect_solved();
    restart_workers();
    change_a_row(GetParam());
    submit_load_case("case"), expect_solved("case");
  });
}

TEST_F(Computed, ALoadCaseFailsIfARowHasChangedEverywhereSinceItsMatrixWasSolved) {
  cluster.run([&] {
    submit().value(), expect_solved();
    restart_workers();
    submit_load_case("steady"), expect_solved("steady");
    restart_workers();
    for (const auto& [name, launcher] : launchers) change_a_row(name);
    for (const auto& [id, lender] : {std::pair("one", "job"), {"two", "steady"}, {"three", "one"}}) {
      submit_load_case(id, lender);
      EXPECT_THAT(ending(id).reason(), HasSubstr("not deterministic")) << id;
    }
  });
}

TEST_F(Computed, CachedRowsDoNotHideAnUnsteadyOneFromTheJobOrItsLoadCase) {
  double calls = 0;
  for (auto& [name, launcher] : launchers) {
    launcher.ns_per_entry = 100;
    on_row(name, kUnsampledRow, [&](double& entry) { entry *= 1 + 1e-6 * ++calls; });
  }
  cluster.run([&] {
    submit().value();
    EXPECT_THAT(ending().reason(), HasSubstr("different bits for rows 20 to 24"));
    submit_load_case("case");
    EXPECT_THAT(ending("case").reason(), HasSubstr("different bits for rows 20 to 24"));
  });
}

TEST_F(Computed, ALoadCaseIsSolvedOnNewProcessorsThatGiveTheSameBits) {
  cluster.run([&] {
    submit().value(), expect_solved();
    for (auto& [name, launcher] : launchers) launcher.kind = 2;
    restart_workers();
    submit_load_case("case"), expect_solved("case");
  });
}

TEST_F(Computed, ALoadCaseIsRefusedIfARowChangesWithAllProcessors) {
  cluster.run([&] {
    submit().value(), expect_solved();
    for (auto& [name, launcher] : launchers) launcher.kind = 2;
    change_a_row_everywhere();
    submit_load_case("case");
    EXPECT_EQ(ending("case").state(), pb::FAILED);
    EXPECT_THAT(ending("case").reason(), HasSubstr("Submit the model again"));
  });
}

TEST_F(Computed, ALoadCaseIsRefusedIfItsModelWasSolvedWithoutADigest) {
  cluster.run([&] {
    submit().value(), expect_solved();
    const auto as_in_format_3 = [](Worker& w) {
      return control::rewrite_job(w.table().etcd(), "job", {}, [](control::Draft& draft) {
        draft.overrules = true;
        draft.job->clear_entries(), draft.job->mutable_accuracy()->clear_judged_entry_error();
      });
    };
    cluster.at("a1", as_in_format_3).value();
    submit_load_case("case");
    EXPECT_EQ(ending("case").state(), pb::FAILED);
    EXPECT_THAT(ending("case").reason(), HasSubstr("kept no digest"));
  });
}

TEST_F(Computed, ALoadCaseGoesToTheFewProcessorsThatStillGiveItsMatrix) {
  cluster.run([&] {
    submit().value(), expect_solved();
    renew_all_processors_but({"c2", "d2"});
    submit_load_case("case"), expect_solved("case");
  });
}

TEST_F(Computed, ALoadCaseWaitsForTheProcessorsThatGiveItsMatrix) {
  cluster.run([&] {
    submit().value(), expect_solved();
    renew_all_processors_but({"d2"});
    cluster.world.node("d2").crash();
    submit_load_case("case");
    const auto look = [&](Worker& w) { return w.jobs().status("case", Seconds(3)); };
    EXPECT_FALSE(
        eventually([&] { return control::has_ended(cluster.at("a1", look)->job.state()); }, Seconds(120)));
    cluster.world.node("d2").restart();
    expect_solved("case");
  });
}

TEST_F(Computed, AChangedRowIsNoticedThoughTheSolvedJobIsDeleted) {
  cluster.run([&] {
    submit().value(), expect_solved();
    EXPECT_EQ(ending().attempts(0).detail(), "");
    change_a_row_everywhere();
    cluster.world.conditions().work_time = Seconds(0.7);
    submit_load_case("ahead"), submit_load_case("case");
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("job"); }).value();
    cluster.world.conditions().work_time = Seconds(0.001);
    EXPECT_THAT(ending("case").reason(), HasSubstr("not deterministic"));
  });
}

TEST_F(Computed, TheLoadCasesOfAJobThatWasNeverSolvedAreHeldToTheFirstOfThem) {
  cluster.run([&] {
    submit_and_cancel();
    submit_load_case("first"), expect_solved("first");
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("first"); }).value();
    restart_workers();
    submit_load_case("steady"), expect_solved("steady");
    change_a_row_everywhere();
    submit_load_case("case");
    EXPECT_THAT(ending("case").reason(), HasSubstr("not deterministic"));
  });
}

TEST_F(Computed, TheEntriesOfADeletedLoadCaseOutliveTheVoters) {
  cluster.run([&] {
    submit_and_cancel();
    submit_load_case("first"), expect_solved("first");
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("first"); }).value();
    cluster.etcd.rebuild();
    change_a_row_everywhere();
    submit_load_case("case");
    EXPECT_THAT(ending("case").reason(), HasSubstr("not deterministic"));
  });
}

class ComputedInBatches : public Computed {
 protected:
  ComputedInBatches() { cluster.settings.max_lost_work_s = 100, cluster.memory = 400 * kMiB; }

  // Until a part of x is saved, and no product with A. Those would come with their own checksums.
  void submit_loads_and_await_saved_batch() {
    constexpr Index kManyLoads = 2100;  // in two batches
    b = Buffer::allocate(kManyLoads * kOrder * kNumberBytes);
    for (Index i = 0; i < kManyLoads * kOrder; ++i) b.as<double>()[i] = std::sin(double(i));
    submit().value();
    const auto reach = [&](const std::function<bool(const pb::Progress&)>& condition) {
      const auto record = [&] { return cluster.etcd.entries(control::kJobs.all())[0]; };
      return eventually([&] { return condition(control::decode<pb::JobRecord>(record()).job().progress()); },
                        Seconds(600));
    };
    cluster.world.conditions().work_time = Seconds(0.02);
    ASSERT_TRUE(reach([](const pb::Progress& now) { return now.phase() == "refining"; }));
    cluster.world.conditions().work_time = Seconds(0.5);
    ASSERT_TRUE(
        reach([](const auto& now) { return !now.saved_batches().empty() && now.saved_replies().empty(); }));
    cluster.world.conditions().work_time = Seconds(0.001);
  }
};

TEST_F(ComputedInBatches, TheNextCoordinatorKeepsThoseOfASteadyModel) {
  cluster.run([&] {
    submit_loads_and_await_saved_batch();
    auto before = probe_counts();
    restart_workers();
    expect_solved();
    EXPECT_GT(probe_counts()["solve.restored_batch"], before["solve.restored_batch"]);
    EXPECT_EQ(probe_counts()["model.saved_batches_were_void"], before["model.saved_batches_were_void"]);
  });
}

TEST_F(ComputedInBatches, AllAnswerOneMatrixThoughARowChangesWithTheCoordinator) {
  cluster.run([&] {
    submit_loads_and_await_saved_batch();
    change_a_row_everywhere();
    a.as<double>()[kUnsampledRow * kOrder] *= 1.001;
    expect_solved();
  });
}

TEST_F(Computed, MachinesThatKillTheProgramOrLackItsInstructionsAreLeftOut) {
  launchers["d1"].kind = 2;
  fail_always("d1", pb::ModelFault::PROCESSOR);
  fail_always("c2", pb::ModelFault::MACHINE);
  cluster.run([&] {
    EXPECT_THAT(submit()->matrix().computed().unfit_processors(), testing::ElementsAre(2));
    expect_solved();
  });
}

TEST_F(Computed, AJobIsRefusedUnlessItsWorkersWouldOutliveAMinority) {
  for (const char* name : {"a1", "b1", "c1"}) cluster.launchers.erase(name);
  for (const char* name : {"d1", "d2"}) launchers[name].kind = 2, give_other_bits(name);
  cluster.run([&] { EXPECT_THAT(submit().error().message, HasSubstr("only 3 of the 8 workers")); });
}

TEST_F(Computed, AModelIsRefusedIfOnePassIsMoreThanAFaultMayCost) {
  for (auto& [name, launcher] : launchers) launcher.ns_per_entry = 1e9;
  cluster.run([&] { EXPECT_THAT(submit().error().message, HasSubstr("one pass over A takes 3200 s")); });
}

TEST_F(Computed, ACrashDuringTheSolveFailsTheJob) {
  for (const auto& [name, launcher] : launchers)
    on_row(name, kUnsampledRow, [](double&) { throw ModelFailure(pb::ModelFault::PROGRAM, "it crashed"); });
  cluster.run([&] {
    EXPECT_EQ(submit()->state(), pb::QUEUED);
    EXPECT_EQ(ending().reason(), "it crashed");
  });
}

TEST_F(Computed, AnInstructionThatNoWorkerHasFailsTheJob) {
  launchers["b2"].kind = 2;
  for (const auto& [name, launcher] : launchers)
    on_row(name, kUnsampledRow, [](double&) { throw ModelFailure(pb::ModelFault::PROCESSOR, "it trapped"); });
  cluster.run([&] {
    submit().value();
    EXPECT_EQ(ending().reason(), "it trapped");
  });
}

TEST_F(Computed, OneBitThatChangesAfterPassesWereSavedFailsTheJobUnderTheNextCoordinator) {
  cluster.settings.max_lost_work_s = 10;
  bool has_changed = false;
  for (const auto& [name, launcher] : launchers)
    on_row(name, kUnsampledRow,
           [&](double& entry) { entry = has_changed ? std::nextafter(entry, 9) : entry; });
  const auto job = [&] {
    return control::decode<pb::JobRecord>(cluster.etcd.entries(control::kJobs.all())[0]).job();
  };
  cluster.run([&] {
    submit().value();
    cluster.world.conditions().work_time = Seconds(0.7);
    ASSERT_TRUE(eventually([&] { return job().attempts_size() > 0 && job().attempts(0).passes() == 2; },
                           Seconds(600)));
    for (world::Node& node : cluster.world.nodes()) node.restart();  // so that no worker remembers its bits
    has_changed = true;
    cluster.world.conditions().work_time = Seconds(0.001);
    EXPECT_EQ(ending().state(), pb::FAILED);
  });
}

TEST_F(Computed, OneBitThatChangesBetweenPassesFailsTheJob) {
  Index calls = 0;
  for (const auto& [name, launcher] : launchers)
    on_row(name, kUnsampledRow,
           [&](double& entry) { entry = ++calls == 3 ? std::nextafter(entry, 9) : entry; });
  cluster.run([&] {
    submit().value();
    EXPECT_THAT(ending().reason(), HasSubstr("different bits for rows 20 to 24"));
  });
}

TEST_F(Computed, DearRowsAreEvaluatedOnceAndRepeatedOnce) {
  std::map<std::string, Index> calls;
  for (auto& [name, launcher] : launchers) {
    launcher.ns_per_entry = 100;
    on_row(name, kUnsampledRow, [&calls, name = name](double&) { ++calls[name]; });
  }
  cluster.run([&] {
    submit().value(), expect_solved();
    EXPECT_FALSE(calls.empty());
    EXPECT_THAT(calls, testing::Each(testing::Pair(testing::_, 2)));
  });
}

TEST_F(Computed, APlansHomesAreAmongItsEndpointsWhileAWorkerReturns) {
  const matrix::TabulatedModel tabulated(kOrder, pb::FLOAT64, a, b);
  const auto open_until_endpoints_are = [&](Index count) {
    for (UploadPlan plan; std::ssize(plan.endpoints) != count;) {
      plan = cluster
                 .at("a1",
                     [&](Worker& w) {
                       return w.uploads().create("job", {1}, {}, {}, {}, {.model = tabulated.model});
                     })
                 .value();
      EXPECT_EQ(std::ranges::max(plan.homes) + 1, std::ssize(plan.endpoints));
    }
  };
  cluster.run([&] {
    for (const Index count : {7, 8, 7, 8}) {
      count == 7 ? cluster.world.node("d2").crash() : cluster.world.node("d2").restart();
      for_each_index(4, 4, [&](Index i) {
        sleep_for(Seconds(0.03 * i)), open_until_endpoints_are(count);
      }).value();
    }
  });
}

TEST_F(Computed, TheUsesOfAModelDoNotPileUp) {
  cluster.settings.cache_retention_s = 20;
  cluster.run([&] {
    const std::string model = control::matrix_id_of(submit().value());
    const auto uses = [&] {
      return cluster
          .at("a1", [&](Worker& w) { return capture([&] { return w.table().matrices().get(model); }); })
          ->uses.size();
    };
    expect_solved();
    EXPECT_EQ(uses(), 1u);
    sleep_for(Seconds(30));
    cluster.world.node("d2").restart();  // or the next look would be in an hour
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(1)), uses() == 0; }, Seconds(100)));
  });
}

TEST_F(Computed, AModelIsSentAndChargedOnceAndGoesWithItsLastJob) {
  cluster.run([&] {
    pb::JobOptions kept;
    kept.set_keep_s(86400);
    const pb::Blob file = submit("one", kept)->matrix().computed().file();
    submit("two", kept).value();
    expect_solved("one"), expect_solved("two");
    EXPECT_EQ(parts_sent, 1);
    EXPECT_EQ(cluster.at("a1", [](Worker& w) { return w.table().usage("admin"); })->stored_bytes(),
              file.size() + 2 * b.size());

    const auto is_stored = [&] {
      const auto look = [&](Worker& w) {
        return w.store().quorum_inventory(file.bucket(), {}, store::Pin::no);
      };
      return !cluster.at("a1", look)->empty();
    };
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("one"); }).value();
    sleep_for(Seconds(30));
    EXPECT_TRUE(is_stored());
    cluster.at("a1", [](Worker& w) { return w.jobs().erase("two"); }).value();
    EXPECT_TRUE(eventually([&] { return sleep_for(Seconds(1)), !is_stored(); }, Seconds(200)));
  });
}

}  // namespace
}  // namespace farsolve::node
