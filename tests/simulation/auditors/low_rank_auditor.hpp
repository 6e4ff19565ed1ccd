#pragma once

#include "tests/simulation/auditors/low_rank_replay.hpp"
#include "tests/simulation/auditors/sealed_rounds.hpp"
#include "tests/simulation/calls.hpp"

namespace farsolve::simulation {

// Judges low-rank attempts by the job table and by what is sent: their logs, the results of skeleton tasks,
// every panel that is reported or passed on, and every sweep of a triangular solve.
class LowRankAuditor {
 public:
  // For each write of a running job whose attempt is a low-rank one.
  void on_record(const pb::Job& job, const System& system, const codec::Cut* cut,
                 std::span<const control::Entry> log);
  // Epochs may then be numbered afresh.
  void forget_job_table();
  void on_event(const Event& event);
  // Whether some worker got other numbers for one of the attempt's skeleton tasks.
  bool rounds_were_altered(const pb::Attempt& attempt) const {
    return attempts_.at(attempt.factors()).rounds_excused;
  }

 private:
  using PanelDigest = job::low_rank::PanelDigest;

  struct Attempt {
    const System& system;
    const pb::Attempt record;
    const codec::Cut* cut;
    std::optional<LowRankReplay> replay = {};  // many attempts end before their first panel
    std::optional<LowRankReplay> with_rounds = {};
    // Some worker got other numbers for a skeleton task. From then on only digests can be judged.
    bool rounds_excused = false;
    bool has_altered_band = false;  // so the root may have histories that the replay does not know
    SealedRounds sealed = {};
  };
  struct Checkpoint {
    std::vector<PanelDigest> chain;  // the origin, and then each step's digest
    Index recoveries = 0;
  };

  LowRankReplay& replay_of(Epoch epoch, bool rounds);
  LowRankReplay& replay_of(Epoch epoch) { return replay_of(epoch, factoring_roots_.contains(epoch)); }
  bool is_excused(Epoch epoch) const {
    return factoring_roots_.contains(epoch) && epochs_.at(epoch)->rounds_excused;
  }
  void follow_rounds(const Event& event);
  std::vector<PanelDigest> chain_in(const pb::Job& job, std::span<const control::Entry> log);
  void check_one_history(Epoch epoch, PanelDigest digest, std::string_view whose);
  void check_panel(const Event& reply, const job::wire::GetPanel& request);
  void check_sweep(const Event& reply, const With<job::wire::SweepSlab>& request);

  std::map<std::uint64_t, Attempt> attempts_;  // by their factors' id
  std::map<Epoch, Attempt*> epochs_;
  std::set<Epoch> running_rounds_, factoring_roots_;
  std::map<std::tuple<std::string, std::uint64_t, int>, Checkpoint> checkpoints_;  // by job and attempt
  std::map<Epoch, std::set<PanelDigest>> relied_on_;  // by the checkpoint and the sweeps
  std::map<std::pair<Epoch, Index>, PanelDigest> slab_ends_;
  Calls<job::wire::GetStripTiles> tile_calls_;
  Calls<job::wire::GetPanel> panel_calls_;
  Calls<job::wire::Poll> polls_;
  Calls<job::wire::GetResults> result_calls_;
  Calls<job::wire::SweepGroups> group_sweeps_;
  Calls<job::wire::SweepSlab> sweeps_;
};

}  // namespace farsolve::simulation
