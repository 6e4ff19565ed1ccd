#include "job/coordinator/low_rank/run.hpp"

#include <ranges>
#include <set>

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/low_rank/analyse.hpp"
#include "job/coordinator/low_rank/prospects.hpp"
#include "job/coordinator/record/growth_curve.hpp"
#include "job/coordinator/record/time_left.hpp"
#include "job/coordinator/record/utilisation_meter.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of the budget for lost work, the most by which the checkpoint may lag.
constexpr double kMostLag = 0.4;
// In which a worker whose call has failed may turn out to be lost.
constexpr Seconds kTimeToBlame{0.5};
constexpr const char* kOrdering = "ordering the unknowns";

void idle() {
  Signal().wait([] { return false; });
}

AttemptFailure lost_checkpoint() {
  return {"checkpoint_lost", "a saved panel could not be read, so it is factored again"};
}

AttemptFailure other_skeletons() {
  probe("rounds.twins_disagreed");
  return {"inaccurate", "a skeleton task gave other numbers when it was run again"};
}

// Of slabs and of shelves, from the start.
std::set<WorkerId> holders_of(const Team& team) {
  std::set<WorkerId> holders;
  for (const Slab& slab : team.slabs) holders.insert(slab.holders.begin(), slab.holders.end());
  for (const std::vector<WorkerId>& shelf : team.shelves)
    holders.insert(shelf.begin(), shelf.begin() + std::min(std::ssize(shelf), lu::skeleton::kEagerHolders));
  return holders;
}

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

Resources resources_of(const Settings& settings, const WorkerGroup& worker_group,
                       const pb::Attempt& attempt) {
  std::set<std::string> sites;
  double threads = 0;
  for (const Member& member : worker_group.members())
    sites.insert(member.site), threads += double(member.threads);
  const TeamSize size = team_size(settings, worker_group, attempt, attempt.compressed_bytes());
  return {.ring = std::min(size.ring, ceil_div(worker_group.size(), size.replicas)),
          .workers = worker_group.size(),
          .threads = threads / double(worker_group.size()),
          .sites = std::ssize(sites)};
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

std::unique_ptr<EpochRun> Run::begin(const EpochContext& context, const std::optional<pb::Attempt>& fresh) {
  if (fresh) {
    const Index n = context.job_journal.job().n();
    pb::Attempt attempt = *fresh;
    if (n >= context.services.settings.sketch_from_n && attempt.tolerance() > 0)
      attempt.set_samples(kSketchSamples);
    attempt.set_skeleton_levels(
        scheduler::skeleton_levels(context.job_journal.job(), context.services.settings));
    context.job_journal.start_attempt(attempt, ceil_div(n, attempt.panel_width()), wire::LowRankEntry(),
                                      kOrdering);
  }
  return std::make_unique<Run>(context);
}

bool Run::adopt(JobJournal& job_journal, const wire::FoundFactors& found) {
  if (found.steps() == 0 || (found.tiles() < found.steps() && !found.attempt().has_saved_factors()))
    return false;
  job_journal.start_attempt(found.attempt(), found.steps(), wire::LowRankEntry());
  return true;
}

void Run::pass_on_tiles(JobJournal& job_journal) {
  const std::optional<pb::Attempt> next = scheduler::next_attempt(job_journal.job());
  const pb::Attempt attempt = job_journal.attempt();
  if (!next || next->method() != pb::LOW_RANK || next->tolerance() != attempt.tolerance() ||
      next->panel_width() != attempt.panel_width() ||
      next->scaled_for_transpose() != attempt.scaled_for_transpose())
    return;
  pb::Attempt heir = *next;
  heir.set_outcome("running");
  heir.set_factors(attempt.factors());
  heir.set_scales(attempt.scales());
  heir.set_rounding(attempt.rounding());
  heir.set_samples(attempt.samples());
  heir.set_compressed_bytes(attempt.compressed_bytes());
  probe("rounds.passed_on_tiles");
  job_journal.start_attempt(heir, ceil_div(job_journal.job().n(), heir.panel_width()), wire::LowRankEntry());
}

Run::Run(const EpochContext& context)
    : EpochRun(context),
      checkpoint_(services_, job_journal_, worker_group_),
      recovered_(find_recovered_state(worker_group_, checkpoint_, job_journal_.attempt())),
      history_(recovered_.history),
      compression_(services_, job_journal_, worker_group_, matrix_, recovered_),
      traffic_before_(job_journal_.job().traffic()),
      poll_replies_(worker_group_.size()),
      known_panels_(worker_group_.size()) {
  for (const wire::PanelReport& report : recovered_.reports) record(report);
}

// Workers hold a request until they are ready for it, so nothing waits for all to be prepared or started.
EpochRun::Ending Run::work() {
  const pb::Progress before = job_journal_.job().progress();
  enter_phase("loading");
  const auto parts = input_.readers();
  matrix_.set_readers(worker_group_, parts);
  if (const auto fault = std::exchange(carried_.fault, std::nullopt)) record_recovery(*fault, before);
  std::optional<Ending> ending;
  const Status status = race({[&] { prepare(parts), idle(); }, [&] { ending = solve(); },
                              [&] { ending = await_attempt_failure(); }});
  if (!status && status.error().code == Code::conflict) settle_disagreement(status.error().message);
  status.value();
  if (auto* const attempt_failure = std::get_if<AttemptFailure>(&*ending)) {
    attempt_failure->keeps_tiles = rounds_ && compressed_ && !attempt_failure->final &&
                                   !attempt_failure->passes && !job_journal_.attempt().reused_factors();
  }
  return std::move(*ending);
}

EpochRun::Ending Run::solve() {
  pass_hold_point("loading");
  if (auto attempt_failure = obtain_analysis())
    return *attempt_failure;  // P·A·Q, so that tiles have low rank
  if (job_journal_.attempt().skeleton_levels() > 0) {
    const Status taken_up = capture(
        [&] { rounds_.emplace(services_, job_journal_, worker_group_, checkpoint_, recovered_, tiling()); });
    if (!taken_up && taken_up.error().code != Code::unavailable && recovered_.with_links.empty())
      return lost_checkpoint();
    taken_up.value();
  }
  if (auto attempt_failure = compress()) return *attempt_failure;  // A_ij ≈ X_ij·Y_ij
  job_journal_.job().clear_reason();
  enter_phase("factoring");
  return rounds_ ? factor_with_rounds() : factor_on_team();
}

// Workers hold their tasks' requests until they are told of the rounds, so nothing waits for all to be.
EpochRun::Ending Run::factor_with_rounds() {
  const wire::StartRounds start = rounds_->start(compression_.holders());
  const auto factor = [&]() -> Ending {
    const Result<bool> paid = capture([&] { return rounds_->run(); });
    if (!paid && paid.error().code == Code::conflict) return other_skeletons();
    pb::Attempt& attempt = job_journal_.attempt();
    job_journal_.job().mutable_progress()->clear_activity();
    if (paid.value()) {
      attempt.set_skeleton_rounds(plan()->rounds_before(plan()->levels()));
      pass_hold_point("root");
    } else {
      probe("rounds.did_not_pay");
      log().info("Skeleton rounds would eliminate too little");
      attempt.clear_skeleton_levels(), attempt.clear_skeleton_rounds();
      rounds_.reset();
    }
    log_time("The skeleton rounds", !plan() || plan()->digests() != recovered_.links);
    return factor_on_team();
  };
  std::optional<Ending> ending;
  race({[&] { worker_group_.each([&](WorkerId worker) { tell(worker, start); }), idle(); },
        [&] { ending = factor(); }})
      .value();
  return std::move(*ending);
}

EpochRun::Ending Run::factor_on_team() {
  const PanelDigest origin = rounds_ ? plan()->digest() : origin_of(tiling());
  if (history_.origin() != origin) history_ = History(origin);
  job_journal_.job().mutable_progress()->set_steps(ring_tiling().blocks());
  Team team = plan_team();
  if (rounds_) rounds_->place_shelves(team_size(), team);
  if (!survives(team, worker_group_.lost()))
    throw Failure(error(Code::unavailable, "a worker was lost with tiles that no other has"));
  team_ = std::move(team);
  factors_.emplace(worker_group_.peers(), job_journal_.epoch(), *team_, plan(), *carried_.analysis, history_);
  update_progress();
  log().info("The compressed matrix takes {:.1f} MB. A team of {} holds it{}",
             double(job_journal_.attempt().compressed_bytes()) / 1e6, job_journal_.job().progress().workers(),
             job_journal_.attempt().twins() ? " twice" : "");
  const auto keep_checkpoint = [&] {
    // Reused factors have served, and a job that loses them makes its own.
    if (first_step() == ring_tiling().blocks() && job_journal_.attempt().reused_factors()) return;
    // Until the first panel is there, the groups' hosts are making the root.
    const auto save_group = [this](Index number) {
      changed_.wait([this] { return history_.steps() > 0; });
      return rounds_->save_group(number);
    };
    checkpoint_.save_all({encoded_analysis_, origin_of(tiling()), plan(), save_group}, *team_, history_,
                         changed_);
  };
  std::optional<Ending> ending;
  race({[&] { start_team(), idle(); },  // P·A·Q ≈ L·U
        [&] { ending = refine(); },     // x += (L·U)⁻¹·(b − A·x)
        [&] { keep_checkpoint(), idle(); }})
      .value();
  return std::move(*ending);
}

void Run::log_time(std::string_view of, bool did_work) {
  const Seconds took = now() - std::exchange(last_logged_, now());
  if (did_work) log().info("{} took {:.2f} s", of, took.count());
}

// A worker that has died is noticed a moment after its call fails.
void Run::tell(WorkerId worker, const auto& request) {
  const auto told = worker_group_.call<wire::Done>(worker, request);
  if (told) return;
  race({[&] { worker_group_.peers().await_loss_among(std::array{worker}); }, [] { sleep_for(kTimeToBlame); }})
      .value();
  if (!worker_group_.is_lost(worker)) told.value();
}

void Run::prepare(const std::vector<std::vector<wire::StoredBlock>>& parts) {
  const pb::Job& job = job_journal_.job();
  wire::PrepareLowRank common;
  common.set_epoch(job_journal_.epoch());
  common.set_job_id(job.id());
  *common.mutable_attempt() = job_journal_.attempt();
  common.mutable_attempt()->clear_growth_curve();
  common.mutable_attempt()->clear_ranks();
  common.set_matrix(matrix_key(job));
  common.set_matrix_bucket(job.matrix().bucket());
  common.set_n(job.n());
  common.set_rows_per_part(job.matrix().rows_per_part());
  assign(common.mutable_worker_group(), worker_group_.peers().all());
  common.set_origin(recovered_.origin);
  assign(common.mutable_links(), recovered_.links);
  common.set_ring_origin(recovered_.history.origin());
  assign(common.mutable_history(), recovered_.history.digests());
  worker_group_.each([&](WorkerId worker) {
    wire::PrepareLowRank request = common;
    request.set_self(worker);
    assign(request.mutable_parts(), parts[worker]);
    tell(worker, request);
    worker_group_.set_prepared(worker);
  });
}

void Run::record_recovery(const Fault& fault, const pb::Progress& before) {
  pb::Job& job = job_journal_.job();
  const Index old_step = std::max(before.step(), first_step());
  const Seconds before_team = lost_before_team(job, before, recovered_, carried_.analysis.has_value());
  pb::Recovery& recovery = carried_.recoveries.add(job, fault, old_step, first_step());
  Index columns = std::max(job.progress().steps(), old_step);
  for (const Holdings& holdings : recovered_.holdings) {
    for (const ColumnState& column : holdings.columns) columns = std::max(columns, column.number + 1);
  }
  validate(columns <= job.n(), "a column is in the matrix");
  const Loss loss = loss_of(recovered_, old_step, columns);
  recovery.set_lost_work_s(recovery.lost_work_s() + before_team.count() +
                           loss.share * job.timing().factor_s());
  if (old_step > 0) recovery.set_replayed_tiles(loss.columns * columns);
  if (old_step > 0 && loss.columns > 0) probe("low_rank.replayed_column");
}

// From this coordinator's memory, from a worker, from the checkpoint, or else afresh.
std::optional<AttemptFailure> Run::obtain_analysis() {
  const Index n = job_journal_.job().n(), width = job_journal_.attempt().panel_width();
  const PanelDigest origin = recovered_.origin;
  const bool for_transpose = job_journal_.attempt().scaled_for_transpose();
  const std::uint64_t scales = job_journal_.attempt().scales();
  const bool carried = carried_.analysis && carried_.analysis_for_transpose == for_transpose &&
                       carried_.analysis_scales == scales &&
                       (origin == 0 ? carried_.analysis_width == width : origin == origin_of(tiling()));
  if (!carried && origin == 0) {
    job_journal_.begin_activity(kOrdering);
    if (auto flaw = job_journal_.job().has_scales() ? find_flaw(matrix_) : std::nullopt) return flaw;
    auto analysis =
        has_special_scales() ? analyse(matrix_, width, special_scales()) : analyse(matrix_, width);
    if (const auto* attempt_failure = std::get_if<AttemptFailure>(&analysis)) return *attempt_failure;
    carried_.analysis = std::get<Analysis>(std::move(analysis));
  } else if (!carried) {
    wire::GetAnalysis request;
    request.set_epoch(job_journal_.epoch());
    const std::vector<WorkerId>& holders = recovered_.with_analysis;
    const WorkerId holder = holders.empty() || std::ranges::count(holders, worker_group_.self()) > 0
                                ? worker_group_.self()
                                : holders[0];
    const Result<Buffer> bytes = holders.empty()
                                     ? services_.store.get_blob(checkpoint_.head().analysis())
                                     : worker_group_.peers().call<wire::Done>(holder, request)->payload;
    if (!bytes && bytes.error().code != Code::unavailable) return lost_checkpoint();
    carried_.analysis = decode_analysis(n, bytes.value());
    validate(origin_of(tiling()) == origin, "an analysis is the one that was asked for");
  }
  carried_.analysis_width = width;
  carried_.analysis_for_transpose = for_transpose;
  carried_.analysis_scales = scales;
  offload(Lane::compute, [&] { encoded_analysis_ = encode_analysis(*carried_.analysis); });
  if (first_step() == 0) job_journal_.job().mutable_progress()->set_steps(tiling().blocks());
  log_time("Ordering", !carried && origin == 0);
  return std::nullopt;
}

TeamSize Run::team_size() const {
  return low_rank::team_size(services_.settings, worker_group_, job_journal_.attempt(), ring_bytes());
}

Team Run::plan_team() {
  const Index blocks = ring_tiling().blocks();
  for (const Holdings& holdings : recovered_.holdings) {
    for (const ColumnState& column : holdings.columns)
      validate(column.number < blocks, "a column is in the matrix");
  }
  validate(first_step() <= blocks, "a panel is in the matrix");
  return form_team(worker_slots_for_team(worker_group_, job_journal_.job()), recovered_.holdings, blocks,
                   first_step(), team_size(), worker_group_.self());
}

// Only tasks and new columns need strips.
std::optional<AttemptFailure> Run::compress() {
  const bool needed = job_journal_.attempt().compressed_bytes() == 0 || (rounds_ && rounds_->need_strips()) ||
                      needs_strips(plan_team(), recovered_);
  if (auto attempt_failure = compression_.run(tiling(), encoded_analysis_, needed)) return attempt_failure;
  compressed_ = true;
  log_time("Compressing", needed);
  return std::nullopt;
}

void Run::start_team() {
  wire::StartTeam plain = encode_team(*team_);
  plain.set_epoch(job_journal_.epoch());
  plain.set_compressed_bytes(job_journal_.attempt().compressed_bytes());
  plain.set_matrix_bytes(ring_bytes());
  plain.set_home_site(worker_group_.peers()[worker_group_.self()].site());
  if (!rounds_) encode_holders(compression_.holders(), *plain.mutable_strips());
  wire::StartTeam with_checkpoint = plain;
  for (const wire::SavedPanel& panel : checkpoint_.panels()) *with_checkpoint.add_checkpoint() = panel.blob();
  worker_group_.each([&](WorkerId worker) {
    const auto is_with_it = [worker](const Slab& slab) { return slab.is_with(worker); };
    tell(worker, std::ranges::any_of(team_->slabs, is_with_it) ? with_checkpoint : plain);
  });
}

EpochRun::Ending Run::refine() {
  side_by_side([this] { fetch_right_hand_sides(); },
               [this] { changed_.wait([this] { return finished(); }); });
  if (auto attempt_failure = doomed(job_journal_.attempt(), growth_)) return *attempt_failure;
  log_time("The tournament LU", first_step() < history_.steps());
  enter_phase("refining");
  wire::RefineBatch common;
  common.set_epoch(job_journal_.epoch());
  assign(common.mutable_history(), history_.digests());
  Helpers helpers(services_, worker_group_, job_journal_.job(), matrix_, common, holders_of(*team_));
  const numeric::Findings answer = with_entry(job_journal_.attempt().dtype(), [&]<class E>(E) {
    return find_answer(factors_->as_remote<E>(), history_.digests().back(), &helpers);
  });
  log_time(fmt::format("Refining, with {} triangular solves,", factors_->solves()));
  return conclude(answer, growth_);
}

AttemptFailure Run::await_attempt_failure() {
  changed_.wait(
      [this] { return disagreement_at_ || attempt_failure_ || doomed(job_journal_.attempt(), growth_); });
  if (disagreement_at_)
    throw Failure(error(Code::conflict, "twins chose other pivots by step {}", *disagreement_at_));
  return attempt_failure_ ? *attempt_failure_ : *doomed(job_journal_.attempt(), growth_);
}

// The next epoch keeps one history, and its fence ends the other. Whatever made them differ may do so again.
void Run::settle_disagreement(const std::string& what) {
  probe("low_rank.twins_disagreed");
  job_journal_.attempt().set_single_holders(true);
  job_journal_.save();
  throw Failure({Code::unavailable, what});
}

wire::Poll Run::next_poll(WorkerId worker) const {
  wire::Poll poll;
  poll.set_epoch(job_journal_.epoch());
  poll.set_is_local(worker == worker_group_.self());
  assign(poll.mutable_lost(), worker_group_.lost());
  poll.set_known_panels(known_panels_[worker]);
  if (checkpoint_.lag() > Seconds(kMostLag * services_.settings.max_lost_work_s))
    poll.set_factor_below(history_.steps());
  return poll;
}

void Run::on_poll_reply(WorkerId worker, const wire::PollReply& poll_reply) {
  const std::string& name = worker_group_.members()[worker].name;
  known_panels_[worker] += poll_reply.panels_size();
  for (const wire::PanelReport& report : poll_reply.panels()) {
    validate(team_ && is_below(report.step(), ring_tiling().blocks()), "a panel is in the matrix");
    history_.record(id_of(report)) ? record(report) : void(disagreement_at_ = report.step());
  }
  const pb::Attempt& attempt = job_journal_.attempt();
  if (scheduler::may_go_dense(job_journal_.job()) && !attempt.reused_factors() && !rounds_ &&
      !poll_reply.panels().empty() && !attempt_failure_)
    attempt_failure_ =
        poor_prospects(attempt, tiling(), reports_, resources_of(services_.settings, worker_group_, attempt));
  if (poll_reply.has_disagreement_at()) disagreement_at_ = poll_reply.disagreement_at();
  if (poll_reply.out_of_memory()) note_shortage(name, poll_reply.crowded());
  if (poll_reply.rounds_differ() && rounds_) attempt_failure_ = other_skeletons();
  if (poll_reply.checkpoint_lost()) attempt_failure_ = lost_checkpoint();
  services_.utilisations.on_poll_reply(job_journal_.attempt().factors(), job_journal_.epoch(),
                                       worker_group_.size(), worker_group_.members()[worker], poll_reply);
  poll_replies_[worker] = poll_reply;
  changed_.notify();
}

// Those that are down or drain may come back, and so may those that did not answer.
bool Run::lacks_workers() const {
  const auto& allocation = job_journal_.job().allocation();
  return std::ranges::any_of(services_.directory.workers(), [&](const Member& worker) {
    return !worker.live || worker.draining ||
           (std::ranges::count(allocation, worker.name) > 0 &&
            std::ranges::count(worker_group_.responders(), worker.name) == 0);
  });
}

// A job that has no other method waits for a shortage to pass.
void Run::note_shortage(const std::string& worker, bool crowded) {
  const std::string outgrew = fmt::format("the factors outgrew the memory of {}", worker);
  if (scheduler::may_go_dense(job_journal_.job()) || (!crowded && !began_short_of_workers_)) {
    attempt_failure_ = {"out_of_memory", outgrew};
  } else if (!attempt_failure_) {
    attempt_failure_ = {.detail = crowded ? fmt::format("other jobs have taken the memory of {}", worker)
                                          : outgrew + " while other workers were down or draining",
                        .passes = true};
  }
}

// Until the columns have their tiles, and each shelf is with a holder from which the others can fetch it.
bool Run::may_need_tiles() const {
  if (!team_) return true;
  const std::set<WorkerId> takers = rounds_ ? holders_of(*team_) : std::set<WorkerId>();
  for (WorkerId worker = 0; worker < worker_group_.size(); ++worker) {
    const bool takes_tiles = takers.contains(worker) || has_columns(*team_, worker);
    if (takes_tiles && !worker_group_.is_lost(worker) && !poll_replies_[worker].has_tiles()) return true;
  }
  return std::ranges::any_of(team_->shelves, [this](const std::vector<WorkerId>& holders) {
    return std::ranges::all_of(holders | std::views::take(lu::skeleton::kEagerHolders),
                               [this](WorkerId holder) { return worker_group_.is_lost(holder); });
  });
}

// A lost worker is one that is late for ever: its twins, and the other copies of its parts, take its place.
bool Run::carry_on(const Fault& fault) {
  if (!compressed_ || (team_ && !survives(*team_, worker_group_.lost()))) return false;
  // If most are out of reach, the cut is more likely around the coordinator.
  if (2 * std::ssize(worker_group_.lost()) >= worker_group_.size()) return false;
  if (may_need_tiles() && !(compression_.survives() && (!rounds_ || rounds_->survive()))) return false;
  probe("low_rank.carried_on");
  JobLog{job_journal_.job().id(), job_journal_.epoch()}.warn("Going on, although {}", fault.cause);
  carried_.recoveries.add(job_journal_.job(), fault, history_.steps(), history_.steps());
  return true;
}

void Run::record(const wire::PanelReport& report) {
  reports_.emplace(report.step(), report);
  growth_.include(decode(report.growth()));
}

void Run::update_progress() {
  pb::Job& job = job_journal_.job();
  pb::Progress& progress = *job.mutable_progress();
  progress.set_step(history_.steps());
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

void Run::estimate_time_left() {
  pb::Progress& progress = *job_journal_.job().mutable_progress();
  estimate_low_rank(job_journal_.job(), first_step(), now() - began_);
  if (carried_.rhs) carried_.rhs->add_to(progress);
  show_low_rank_time(job_journal_.job());
}

}  // namespace farsolve::job::low_rank
