// See docs/contributing.md.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "tests/simulation/campaign.hpp"

namespace farsolve::simulation {
namespace {

constexpr Seed kUsualSeeds = 1000;
constexpr Seed kBurstSeeds = 200;
constexpr Seed kPausesExpectedSeeds = 200;
constexpr Seed kComplexSeeds = 150;
constexpr Seed kTransposedSeeds = 60;
constexpr Seed kDeferredParitySeeds = 200;
constexpr Seed kOneCopySeeds = 100;
constexpr Seed kDamagedVoterSeeds = 60;
constexpr Seed kHiddenFaultSeeds = 24;
constexpr Seed kLoneCoordinatorSeeds = 12;
constexpr Seed kDirectedFaultSeeds = 60;
constexpr Seed kRewoundVotersSeeds = 100;
constexpr Seed kManyRhsSeeds = 60;
constexpr Seed kCoarseCopySeeds = 40;
constexpr Seed kReshapingSeeds = 60;
constexpr Seed kSharesSeeds = 100;
constexpr Seed kModelSeeds = 80;
constexpr Seed kPatchSeeds = 80;
constexpr Seed kLowRankSeeds = 240;
constexpr Seed kRoundsSeeds = 80;
constexpr Seed kDifferingTasksSeeds = 30;
constexpr Seed kBadLinkSeeds = 45;
constexpr Seed kFailingDiskSeeds = 60;
constexpr Seed kSecondMinoritySeeds = 60;

// A campaign that never took one of these paths says nothing about it.
constexpr const char* kImportantPaths[] = {"audit.all_clear",
                                           "audit.checkpoint",
                                           "audit.tile",
                                           "audit.tile_with_rows_retired_ahead",
                                           "client.cancelled",
                                           "client.checked_result",
                                           "client.deleted",
                                           "client.saw_FAILED",
                                           "client.saw_paused",
                                           "control.coordinator_deposed",
                                           "control.coordinator_stood_aside",
                                           "control.fenced",
                                           "control.found_own_write",
                                           "control.job_paused",
                                           "control.worker_rejoined",
                                           "lu.stolen_tile",
                                           "node.id_taken",
                                           "node.input_protected_again",
                                           "control.generation_founded",
                                           "node.upload_waits_for_disk",
                                           "solve.adopted_steps_past_checkpoint",
                                           "solve.asked_again_after_loss",
                                           "solve.attempt_ill_conditioned",
                                           "solve.dropped_tile_of_other_history",
                                           "solve.ignored_piece_of_other_epoch",
                                           "solve.left_out_for_broken_link",
                                           "solve.moved_tile",
                                           "solve.restored_tile_from_snapshot",
                                           "solve.result_waits_for_workers",
                                           "solve.reused_factors",
                                           "solve.spilled_tiles",
                                           "solve.took_over_job",
                                           "solve.waited_for_snapshot",
                                           "store.block_repaired",
                                           "store.damaged_piece_forgotten",
                                           "store.holder_substituted",
                                           "store.rebuilt_from_parity",
                                           "store.torn_record_skipped"};

constexpr const char* kLowRankPaths[] = {"audit.complex_panel",
                                         "audit.panel",
                                         "audit.panel_of_second_history",
                                         "audit.resumed_from_low_rank_checkpoint",
                                         "audit.sweep_of_later_slab",
                                         "audit.verdict_after_complete_pass",
                                         "audit.x_met_every_row",
                                         "client.checked_complex_load_on_real_matrix",
                                         "client.checked_many_rhs",
                                         "client.checked_transposed_result",
                                         "client.saw_low_rank_end_singular_as_LOW_RANK",
                                         "client.saw_low_rank_end_solved_as_DENSE",
                                         "client.saw_incompressible",
                                         "client.saw_out_of_memory",
                                         "fault.altered_only_u",
                                         "fault.coordinator_lost_while_factoring",
                                         "fault.coordinator_lost_while_loading",
                                         "fault.coordinator_lost_while_refining",
                                         "fault.late_product",
                                         "fault.site_cut",
                                         "fault.team_wiped",
                                         "fault.twins_of_column_lost",
                                         "fault.twins_of_slab_lost",
                                         "low_rank.carried_on",
                                         "low_rank.compressed_strip_again",
                                         "low_rank.dropped_column_of_other_history",
                                         "low_rank.kept_gathered_rows",
                                         "low_rank.tile_from_skeleton",
                                         "low_rank.asked_other_copy_for_runs",
                                         "low_rank.compressed_strip_of_lost_twin",
                                         "low_rank.hedged_late_strip",
                                         "low_rank.made_fine_tiles_again",
                                         "low_rank.multiplied_adjoint_patch",
                                         "low_rank.multiplied_patch",
                                         "low_rank.replaced_lost_patch",
                                         "low_rank.sketched_row_ahead",
                                         "low_rank.passed_by_a_source",
                                         "low_rank.replayed_column",
                                         "low_rank.restored_panel",
                                         "low_rank.twin_slab_was_first",
                                         "low_rank.twins_disagreed",
                                         "solve.asked_other_copy_of_late_part",
                                         "solve.passed_by_a_late_parent",
                                         "survey.spared_reading",
                                         "node.delegate_failed",
                                         "solve.queued_again_for_dense",
                                         "solve.reused_factors"};

constexpr const char* kRoundsPaths[] = {"audit.adjoint_sweep_of_shelf",
                                        "audit.band",
                                        "audit.group_factors",
                                        "audit.panel",
                                        "audit.root_of_one_level",
                                        "audit.root_of_two_levels",
                                        "audit.complex_group_factors",
                                        "rounds.restored_group",
                                        "audit.sweep_of_shelf",
                                        "low_rank.carried_on",
                                        "rounds.did_not_pay",
                                        "rounds.filled_shelf_when_asked",
                                        "rounds.ran_task_at_spare_host",
                                        "rounds.ran_task_of_closed_level",
                                        "rounds.started_before_the_last_strip",
                                        "rounds.took_up_all_links",
                                        "rounds.took_up_some_links",
                                        "rounds.twin_shelf_was_first",
                                        "rounds.twin_was_first",
                                        "solve.reused_factors"};

// FARSOLVE_SEEDS is FIRST-LAST, or one seed, whose log is then shown.
Campaign chosen_campaign(Seed usual_seeds = kUsualSeeds) {
  Campaign campaign{.last = usual_seeds};
  if (const char* seeds = std::getenv("FARSOLVE_SEEDS")) {
    char* rest = nullptr;
    campaign.first = std::strtoull(seeds, &rest, 10);
    campaign.with_log = *rest != '-';
    campaign.last = campaign.with_log ? campaign.first : std::strtoull(rest + 1, nullptr, 10);
  }
  if (const char* workers = std::getenv("FARSOLVE_WORKERS")) campaign.workers = std::atoll(workers);
  return campaign;
}

void print_paths(const Campaign::Findings& findings) {
  fmt::print("{:<56}{:>12}{:>10}{:>12}\n", "path", "times", "seeds", "first seed");
  for (const auto& [name, path] : findings.paths)
    fmt::print("{:<56}{:>12}{:>10}{:>12}\n", name, path.passes, path.seeds.size(), *path.seeds.begin());
  fmt::print("{} seeds kept every promise, and {} did not\n", findings.traces.size(),
             findings.failures.size());
}

TEST(Simulation, KeepsEveryPromiseWhateverTheSeed) {
  const Campaign campaign = chosen_campaign();
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);

  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kUsualSeeds || campaign.workers != 0) return;
  for (const char* path : kImportantPaths) EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  EXPECT_FALSE(findings.paths.contains("control.job_set_aside")) << "ordinary crashes were blamed on a job";
  // Of the 43 that have stragglers. A move or two by chance would meet no fault.
  EXPECT_GE(findings.paths.at("solve.moved_tile").seeds.size(), 20u);
}

TEST(Simulation, KeepsEveryPromiseInABurstOfJobs) {
  Campaign campaign = chosen_campaign(kBurstSeeds);
  campaign.draw = Scenario::draw_burst;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kBurstSeeds || campaign.workers != 0) return;
  for (const char* path : {"solve.jobs_shared_a_worker", "solve.left_allocation", "solve.reused_factors",
                           "solve.stopped_ended_job"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseInACrowdOfSmallJobsAndLoadCases) {
  constexpr Seed kSeeds = 100;
  Campaign campaign = chosen_campaign(kSeeds);
  campaign.draw = Scenario::draw_crowd;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kSeeds || campaign.workers != 0) return;
  for (const char* path : {"node.submitted_whole", "control.jobs_written_together", "solve.went_alone",
                           "solve.shared_passes", "solve.joint_call"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseWithDamagedVoters) {
  Campaign campaign = chosen_campaign(kDamagedVoterSeeds);
  campaign.draw = Scenario::draw_damaged_voters;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kDamagedVoterSeeds || campaign.workers != 0) return;
  EXPECT_TRUE(findings.paths.contains("control.voter_contradicted"));
}

TEST(Simulation, KeepsEveryPromiseForComplexJobs) {
  Campaign campaign = chosen_campaign(kComplexSeeds);
  campaign.draw = Scenario::draw_complex;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kComplexSeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.complex_tile", "client.checked_complex_load_on_real_matrix", "client.saw_FAILED",
        "lu.stolen_tile", "node.id_taken", "control.generation_founded", "solve.attempt_ill_conditioned",
        "solve.moved_tile", "solve.restored_tile_from_snapshot", "solve.reused_factors",
        "solve.spilled_tiles", "solve.took_over_job"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseForTransposedJobs) {
  Campaign campaign = chosen_campaign(kTransposedSeeds);
  campaign.draw = Scenario::draw_transposed;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kTransposedSeeds || campaign.workers != 0) return;
  for (const char* path :
       {"client.checked_transposed_result", "node.id_taken", "solve.reused_factors", "solve.took_over_job"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseInTheLayoutForPauses) {
  Campaign campaign = chosen_campaign(kPausesExpectedSeeds);
  campaign.draw = Scenario::draw_expecting_pauses;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kPausesExpectedSeeds || campaign.workers != 0) return;
  for (const char* path : {"client.checked_transposed_result", "solve.laid_out_for_pauses",
                           "solve.moved_tile", "solve.reused_slab", "solve.took_over_job"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseForLowRankJobs) {
  Campaign campaign = chosen_campaign(kLowRankSeeds);
  campaign.draw = Scenario::draw_low_rank;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kLowRankSeeds || campaign.workers != 0) return;
  for (const char* path : kLowRankPaths) EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  const auto was_restored = [&](Seed seed) {
    return findings.paths.at("low_rank.restored_panel").seeds.contains(seed);
  };
  EXPECT_GE(std::ranges::count_if(findings.paths.at("fault.team_wiped").seeds, was_restored), 10);
}

TEST(Simulation, KeepsEveryPromiseThroughSkeletonRounds) {
  Campaign campaign = chosen_campaign(kRoundsSeeds);
  campaign.draw = Scenario::draw_rounds;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kRoundsSeeds || campaign.workers != 0) return;
  for (const char* path : kRoundsPaths) EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsOneHistoryWhenSkeletonTasksDiffer) {
  Campaign campaign = chosen_campaign(kDifferingTasksSeeds);
  campaign.draw = Scenario::draw_differing_tasks;
  Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kDifferingTasksSeeds || campaign.workers != 0) return;
  for (const char* path : {"audit.root_of_sealed_rounds", "audit.sweep_of_sealed_factors",
                           "rounds.passed_on_tiles", "rounds.twins_disagreed"})
    EXPECT_GE(findings.paths[path].seeds.size(), 3u) << path << " seldom ran";
}

TEST(Simulation, BeginsAfreshWhenTheTasksOfACodedMatrixDiffer) {
  Campaign campaign = chosen_campaign(kDifferingTasksSeeds);
  campaign.draw = [](Seed seed, Index workers) {
    Scenario scenario = Scenario::draw_differing_tasks(seed, workers);
    scenario.client_tasks[0].cut_seed = seed | 1, scenario.client_tasks[0].has_fingerprint = true;
    return scenario;
  };
  Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kDifferingTasksSeeds || campaign.workers != 0) return;
  EXPECT_GE(findings.paths["solve.attempt_diverged"].seeds.size(), 2u);
}

TEST(Simulation, KeepsEveryPromiseWhenHelpersRefineManyRhs) {
  Campaign campaign = chosen_campaign(kManyRhsSeeds);
  campaign.draw = Scenario::draw_many_rhs;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kManyRhsSeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.x_met_every_row", "matrix.shared_a_read", "matrix.waited_for_company",
        "solve.pass_left_a_batch_behind", "solve.helper_failed", "solve.helper_refined_batch",
        "solve.reused_factors", "solve.started_from_kept_iterates", "solve.took_over_job",
        "solve.certified_a_batch_under_way", "solve.helper_fetched_its_columns", "solve.workers_stored_x"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseWithACopyOfSixDigits) {
  Campaign campaign = chosen_campaign(kCoarseCopySeeds);
  campaign.draw = Scenario::draw_coarse_copy;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kCoarseCopySeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.x_met_every_row", "numeric.checked_beside_the_iteration", "low_rank.lost_patch_ended_epoch"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseForJobsThatStartBeforeTheirAcknowledgement) {
  Campaign campaign = chosen_campaign(kDeferredParitySeeds);
  campaign.draw = Scenario::draw_deferred_parity;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kDeferredParitySeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.acknowledged_input", "audit.acknowledged_outcome", "audit.unbound_input_was_out_of_reach",
        "client.submitted_again", "client.found_lost_id_bound", "fault.coordinator_lost_before_acknowledging",
        "node.acknowledged_by_parity", "node.id_unbound", "store.parity_sent_in_batch"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseForJobsThatStartOnOneCopy) {
  Campaign campaign = chosen_campaign(kOneCopySeeds);
  campaign.draw = Scenario::draw_one_copy;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kOneCopySeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.acknowledged_outcome", "audit.acknowledged_pin_after_end", "client.left_with_answer",
        "fault.only_copy_struck_after_answer", "fault.only_copy_struck_before_answer",
        "solve.waited_for_senders", "store.second_copy_sent"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, KeepsEveryPromiseWhileTheClusterDrainsOrGrows) {
  Campaign campaign = chosen_campaign(kReshapingSeeds);
  campaign.draw = Scenario::draw_reshaping;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kReshapingSeeds) return;
  for (const char* path : {"fault.drain_many", "fault.growth", "fault.wipe", "fault.wipe_for_good"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseForCommitsWithoutDigests) {
  Campaign campaign = chosen_campaign(kSharesSeeds);
  campaign.draw = Scenario::draw_shares;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kSharesSeeds || campaign.workers != 0) return;
  for (const char* path : {"client.committed_shares", "client.shares_refused", "client.told_of_gap"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseForPatchedMatrices) {
  Campaign campaign = chosen_campaign(kPatchSeeds);
  campaign.draw = Scenario::draw_patches;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kPatchSeeds || campaign.workers != 0) return;
  for (const char* path :
       {"audit.x_met_every_row", "client.deleted", "patch.corrected_borrowed_factors", "solve.took_over_job"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseAmongRivalsForOneId) {
  constexpr Seed kSeeds = 120;
  Campaign campaign = chosen_campaign(kSeeds);
  campaign.draw = Scenario::draw_rivals;
  const Campaign::Findings findings = campaign.run();
  print_paths(findings);
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kSeeds || campaign.workers != 0) return;
  for (const char* path : {"client.cancelled", "client.checked_result", "client.deleted", "node.id_taken",
                           "node.submitted_whole", "node.upload_begun_again"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseForComputedMatrices) {
  Campaign campaign = chosen_campaign(kModelSeeds);
  campaign.draw = Scenario::draw_models;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kModelSeeds || campaign.workers != 0) return;
  for (const char* path : {"audit.x_met_every_row", "cross.compressed_strip", "model.read_cached_rows",
                           "model.started_again", "solve.reused_factors", "solve.took_over_job"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseWhileDisksReturnErrors) {
  Campaign campaign = chosen_campaign(kFailingDiskSeeds);
  campaign.draw = Scenario::draw_failing_disks;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kFailingDiskSeeds || campaign.workers != 0) return;
  for (const char* path : {"disk.found_dead", "fault.disk_errors", "fault.disk_errors_for_good"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseWithCodedMatrices) {
  constexpr Seed kSeeds = 80;
  Campaign campaign = chosen_campaign(kSeeds);
  campaign.draw = Scenario::draw_coded;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kSeeds || campaign.workers != 0) return;
  for (const char* path : {"node.slab_stored", "node.input_sent_again", "client.followed_cut"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseOnBadLinks) {
  Campaign campaign = chosen_campaign(kBadLinkSeeds);
  campaign.draw = Scenario::draw_bad_links;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kBadLinkSeeds || campaign.workers != 0) return;
  for (const char* path : {"net.took_detour", "net.loss_left_to_relay", "fault.slow_disk"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, ASecondMinorityTakesNothingAfterAnAllClear) {
  Campaign campaign = chosen_campaign(kSecondMinoritySeeds);
  campaign.draw = Scenario::draw_second_minority;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kSecondMinoritySeeds || campaign.workers != 0) return;
  for (const char* path : {"fault.loss_during_cut", "fault.loss_during_pause", "fault.loss_under_process",
                           "fault.loss_without_quorum", "fault.second_minority_after_repair",
                           "fault.second_minority_at_once", "fault.unseen_dead_disk", "store.block_repaired"})
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
}

TEST(Simulation, KeepsEveryPromiseWithRewoundVoters) {
  Campaign campaign = chosen_campaign(kRewoundVotersSeeds);
  campaign.draw = Scenario::draw_rewound_voters;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kRewoundVotersSeeds || campaign.workers != 0) return;
  for (const char* path : {"control.hints_kept", "control.generation_founded", "control.job_restored",
                           "world.voter_replaced", "world.voters_started_anew"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

TEST(Simulation, ReportsAFaultThatAMoveOfTilesHides) {
  Campaign campaign = chosen_campaign(kHiddenFaultSeeds);
  campaign.draw = Scenario::draw_hidden_fault;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kHiddenFaultSeeds) return;
  EXPECT_TRUE(findings.paths.contains("fault.hidden_by_move_for_good"));
}

TEST(Simulation, ACoordinatorThatIsCutOffDoesNotGoOnAlone) {
  Campaign campaign = chosen_campaign(kLoneCoordinatorSeeds);
  campaign.draw = Scenario::draw_lone_coordinator;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kLoneCoordinatorSeeds) return;
  EXPECT_TRUE(findings.paths.contains("solve.refused_minority_group"));
}

TEST(Simulation, AJobThatIsPausedOrLeavesAWorkerOutIsSolvedInTheEnd) {
  Campaign campaign = chosen_campaign(kDirectedFaultSeeds);
  campaign.draw = Scenario::draw_directed_fault;
  const Campaign::Findings findings = campaign.run();
  EXPECT_TRUE(findings.failures.empty()) << "replay with FARSOLVE_SEEDS=" << *findings.failures.begin();
  if (findings.traces.size() < kDirectedFaultSeeds || campaign.workers != 0) return;
  for (const char* path :
       {"control.inherited_role_left", "control.job_set_aside", "node.input_sent_again",
        "solve.left_out_restarting_worker", "solve.paused_for_input", "solve.resumed_paused_job"}) {
    EXPECT_TRUE(findings.paths.contains(path)) << path << " never ran";
  }
}

// Which rival wins depends on every timer. Here each has an id of its own, and so gets its verdict.
TEST(Simulation, RefusesNoneOfTheSoundSystemsThatWereOnceRivals) {
  Campaign campaign{.first = 166, .last = 166};
  campaign.draw = [](Seed seed, Index workers) {
    Scenario scenario = Scenario::draw_rivals(seed, workers);
    for (Index number = 0; ClientTask & task : scenario.client_tasks) {
      if (task.id == "job") task.id += std::to_string(++number);
      task.withdrawal = ClientTask::Withdrawal::none;
    }
    return scenario;
  };
  EXPECT_TRUE(campaign.run().failures.empty());
}

// See journal/0880, 0882, 0883, 0951 and 1555.
TEST(Simulation, KeepsEveryPromiseOnSeedsThatOnceFailed) {
  using Case = std::pair<decltype(&Scenario::draw), Seed>;
  for (const auto& [draw, seed] :
       {Case(Scenario::draw_transposed, 189), Case(Scenario::draw_rewound_voters, 2000034),
        Case(Scenario::draw_shares, 2000033), Case(Scenario::draw_shares, 3005881),
        Case(Scenario::draw_models, 7100045), Case(Scenario::draw_patches, 7301042),
        Case(Scenario::draw_patches, 7301098), Case(Scenario::draw_bad_links, 7302185),
        Case(Scenario::draw_patches, 7400006), Case(Scenario::draw_models, 7401036),
        Case(Scenario::draw_directed_fault, 7202041), Case(Scenario::draw_models, 17601001),
        Case(Scenario::draw_bad_links, 17570042), Case(Scenario::draw_coarse_copy, 17562041)}) {
    Campaign campaign{.first = seed, .last = seed};
    campaign.draw = draw;
    EXPECT_TRUE(campaign.run().failures.empty()) << seed;
  }
}

TEST(Simulation, RepeatsItselfFromTheSameSeed) {
  const Campaign campaign{.last = 24};
  const auto traces = campaign.run().traces;
  EXPECT_EQ(traces, campaign.run().traces);
  ASSERT_EQ(traces.size(), campaign.last);
  EXPECT_NE(traces.at(1), traces.at(2));

  Campaign low_rank{.last = 6};
  low_rank.draw = Scenario::draw_low_rank;
  EXPECT_EQ(low_rank.run().traces, low_rank.run().traces);
}

}  // namespace
}  // namespace farsolve::simulation
