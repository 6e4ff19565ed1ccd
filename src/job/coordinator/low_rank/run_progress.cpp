// What a low-rank run shows in its job's record.
#include "job/coordinator/low_rank/run.hpp"
#include "job/coordinator/record/growth_curve.hpp"
#include "job/coordinator/record/time_left.hpp"

namespace farsolve::job::low_rank {
namespace {

constexpr double kShareOfRounds = 0.6;

// A step counts as one wide-area round if its multipliers cross between sites.
void describe_team(const Team& team, const WorkerGroup& worker_group, Index steps, const pb::Traffic& before,
                   pb::Job& job) {
  std::set<WorkerId> members = holders_of(team);
  for (Index column = team.finished; column < std::ssize(team.holders); ++column)
    members.insert(team.holders[column].begin(), team.holders[column].end());
  members.erase(kNobody);
  job.mutable_progress()->set_workers(std::ssize(members));
  const auto elsewhere = [&](WorkerId worker) {
    return worker_group.members()[worker].site != worker_group.members()[*members.begin()].site;
  };
  if (std::ranges::any_of(members, elsewhere))
    job.mutable_traffic()->set_wan_rounds(before.wan_rounds() + steps);
}

bool has_twins(const Team& team) {
  const auto held_twice = [](const std::vector<WorkerId>& holders) {
    return std::ssize(holders) - std::ranges::count(holders, kNobody) > 1;
  };
  return std::ranges::all_of(std::span(team.holders).subspan(team.finished), held_twice) &&
         std::ranges::all_of(team.slabs, held_twice, &Slab::holders);
}

void describe_factors(const std::map<Index, wire::PanelReport>& reports, Index blocks, Bytes size,
                      pb::Attempt& attempt) {
  const Index cells = cells_for(blocks);
  std::vector<Index> sums(cells * cells), counts(cells);
  for (const auto& [step, report] : reports) {
    const Index column = step * cells / blocks;
    for (Index row = 0; row < std::min<Index>(cells, report.ranks_size()); ++row)
      sums[row * cells + column] += report.ranks(row);
    ++counts[column];
    size += std::clamp<Bytes>(report.size(), 0, kGiB);
  }
  attempt.set_factor_bytes(size);
  pb::RankMap& map = *attempt.mutable_ranks();
  map.set_size(cells);
  map.clear_cells();
  for (Index i = 0; i < cells * cells; ++i)
    map.add_cells(counts[i % cells] == 0 ? 0 : 1 + sums[i] / counts[i % cells]);
}

}  // namespace

void Run::update_progress() {
  pb::Job& job = job_journal_.job();
  pb::Progress& progress = *job.mutable_progress();
  progress.set_step(history_.steps());
  count_early_work();
  progress.set_triangular_solves(factors_ ? factors_->solves() : 0);
  carried_.recoveries.update(job, history_.steps(), finished());
  Bytes wan_bytes = worker_group_.peers().wan_bytes();
  for (const wire::PollReply& poll_reply : poll_replies_) wan_bytes += poll_reply.wan_bytes();
  job.mutable_traffic()->set_solve_wan_bytes(traffic_before_.solve_wan_bytes() + wan_bytes);
  if (team_) {
    describe_team(*team_, worker_group_, history_.steps() - first_step(), traffic_before_, job);
    job_journal_.attempt().set_twins(has_twins(*team_));
    describe_factors(reports_, ring_tiling().blocks(), rounds_ ? plan()->factor_bytes() : 0,
                     job_journal_.attempt());
  }
  job_journal_.attempt().set_growth(growth_.max_u);
  note_growth(*job_journal_.attempt().mutable_growth_curve(), history_.steps(), progress.steps(), growth_);
  estimate_time_left();
}

// Of the time for factoring. Until they have ended, the rounds are taken to be as many as they may be.
double Run::factored(Index steps, Index rounds) const {
  const pb::Attempt& attempt = job_journal_.attempt();
  const double of_steps = double(steps) / double(std::max<Index>(1, job_journal_.job().progress().steps()));
  if (attempt.skeleton_levels() == 0) return of_steps;
  const double most = double(attempt.skeleton_levels() * skeleton_options(attempt).colours);
  const double of_rounds = steps > 0 ? 1 : std::min(1.0, double(rounds) / most);
  return kShareOfRounds * of_rounds + (1 - kShareOfRounds) * of_steps;
}

void Run::estimate_time_left() {
  estimate_low_rank(job_journal_.job(), factored(first_step(), recovered_rounds_),
                    factored(history_.steps(), job_journal_.attempt().skeleton_rounds()), now() - began_);
  carried_.add_answers_to(job_journal_.job());
  show_low_rank_time(job_journal_.job());
}

}  // namespace farsolve::job::low_rank
