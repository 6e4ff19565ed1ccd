#include "job/coordinator/low_rank/run.hpp"

#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "job/coordinator/low_rank/analyse.hpp"
#include "job/coordinator/low_rank/model_survey.hpp"
#include "job/protocol/endings.hpp"
#include "job/worker/low_rank/distributed_copy.hpp"
#include "scheduler/due_time.hpp"
#include "scheduler/ladder.hpp"

namespace farsolve::job::low_rank {
namespace {

// Of the budget for lost work, how long the saving of a root may be put off.
constexpr double kMostUnsaved = 0.02;
// Each saver first connects to every worker. Among a thousand, that holds up the triangular solves for longer
// than a short job would need to factor again, so such a job ends before it saves. See journal/1706.
constexpr Index kManyWorkers = 320;
constexpr double kMostUnsavedAmongMany = 0.05;
// In which a worker whose call has failed may turn out to be lost.
constexpr Seconds kTimeToBlame{0.5};
constexpr Index kTriesToPrepare = 3;  // so that a broken connection ends no epoch
constexpr const char* kOrdering = "ordering the unknowns";

void idle() {
  Signal().wait([] { return false; });
}

}  // namespace

std::unique_ptr<EpochRun> Run::begin(const EpochContext& context, const std::optional<pb::Attempt>& fresh) {
  if (fresh) {
    const Index n = context.job_journal.job().n();
    pb::Attempt attempt = *fresh;
    Compression::plan(context.services.settings, context.job_journal.job(), attempt);
    attempt.set_skeleton_levels(
        scheduler::skeleton_levels(context.job_journal.job(), attempt, context.services.settings));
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

void Run::pass_on_tiles(JobJournal& job_journal, const std::optional<pb::Attempt>& next) {
  const pb::Attempt attempt = job_journal.attempt();
  if (!next || next->method() != pb::LOW_RANK || next->tolerance() != attempt.tolerance() ||
      next->panel_width() != attempt.panel_width() || next->cross() != attempt.cross() ||
      next->precision() != attempt.precision() ||
      next->scaled_for_transpose() != attempt.scaled_for_transpose())
    return;
  pb::Attempt heir = *next;
  set_outcome(heir, Outcome::running);
  heir.set_factors(attempt.factors());
  heir.set_scales(attempt.scales());
  heir.set_rounding(attempt.rounding());
  heir.set_samples(attempt.samples());
  heir.set_fine_tolerance(attempt.fine_tolerance());
  heir.set_fine_bytes(attempt.fine_bytes());
  heir.set_compressed_bytes(attempt.compressed_bytes());
  probe("rounds.passed_on_tiles");
  job_journal.start_attempt(heir, ceil_div(job_journal.job().n(), heir.panel_width()), wire::LowRankEntry());
}

Run::Run(const EpochContext& context)
    : EpochRun(context),
      checkpoint_(services_, job_journal_, worker_group_),
      recovered_(find_recovered_state(worker_group_, checkpoint_, job_journal_.attempt())),
      history_(recovered_.history),
      compression_(services_, job_journal_, worker_group_, matrix_, checkpoint_, recovered_),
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
  const Status status = race(
      {[&] { prepare(parts), idle(); }, [&] { ending = solve(); }, [&] { ending = await_attempt_failure(); },
       [&] { compression_.await_failure(); }, [&] { sharing_.await_failure(); }, [&] { part_mender_.run(); },
       [&] { start_rounds(), idle(); }, [&] { save_early_work(), idle(); }});
  if (!status && status.error().code == Code::conflict) settle_disagreement(status.error().message);
  status.value();
  if (auto* const attempt_failure = std::get_if<AttemptFailure>(&*ending)) {
    attempt_failure->keeps_tiles = rounds_ && compressed_ && !attempt_failure->final &&
                                   attempt_failure->cause() == Cause::matrix &&
                                   !job_journal_.attempt().reused_factors();
  }
  return std::move(*ending);
}

EpochRun::Ending Run::solve() {
  pass_hold_point("loading");
  if (auto attempt_failure = obtain_analysis()) return *attempt_failure;  // P·A·Q
  if (carried_.analysis->has_strays && scheduler::may_go_dense(job_journal_.job())) return has_strays();
  if (carried_.analysis->has_chains && may_give_way()) return has_chains();
  if (job_journal_.attempt().skeleton_levels() > 0) {
    const Status taken_up = capture(
        [&] { rounds_.emplace(services_, job_journal_, worker_group_, checkpoint_, recovered_, tiling()); });
    if (!taken_up && taken_up.error().code != Code::unavailable && recovered_.with_links.empty())
      return lost_checkpoint();
    taken_up.value();
  }
  if (auto attempt_failure = compress()) return *attempt_failure;  // A_ij ≈ X_ij·Y_ij
  if (rounds_ && plan()->links().empty() && !rounds_->fit(job_journal_.attempt().compressed_bytes()))
    do_without_rounds("would take too much of the workers' memory");
  job_journal_.job().clear_reason();
  enter_phase("factoring");
  return rounds_ ? factor_with_rounds() : factor_on_team();
}

void Run::do_without_rounds(std::string_view since_they) {
  log().info("Skeleton rounds {}", since_they);
  job_journal_.attempt().clear_skeleton_levels();
  job_journal_.attempt().clear_skeleton_rounds();
  rounds_.reset();
}

// The hosts fetch their columns while the last strips are compressed, if memory is ample. Workers hold their
// tasks' requests until they are told of the rounds, so nothing waits for all to be.
void Run::start_rounds() {
  const auto start_early = [this] {
    const Bytes compressed = compression_.await_most_strips();
    if (compressed_ || !rounds_ || !plan()->links().empty() || !rounds_->fit(2 * compressed)) idle();
    start_of_rounds_ = rounds_->start(compression_.holders(), compressed);
    probe("rounds.started_before_the_last_strip");
  };
  race({start_early, [this] { changed_.wait([this] { return start_of_rounds_.has_value(); }); }}).value();
  worker_group_.each(
      [this](WorkerId worker) { sharing_.await_adoption_by(worker), tell(worker, *start_of_rounds_); });
}

EpochRun::Ending Run::factor_with_rounds() {
  if (!start_of_rounds_)
    start_of_rounds_ = rounds_->start(compression_.holders(), job_journal_.attempt().compressed_bytes());
  changed_.notify();
  const Result<bool> paid =
      capture([&] { return rounds_->run(compression_.ranks(), [this] { compression_.fill_patches(); }); });
  if (!paid && paid.error().code == Code::conflict) return other_skeletons();
  job_journal_.job().mutable_progress()->clear_activity();
  if (paid.value()) {
    job_journal_.attempt().set_skeleton_rounds(plan()->rounds_before(plan()->levels()));
    pass_hold_point("root");
  } else {
    probe("rounds.did_not_pay");
    do_without_rounds("would eliminate too little");
  }
  log_time("The skeleton rounds", !plan() || plan()->digests() != recovered_.links);
  return factor_on_team();
}

EpochRun::Ending Run::factor_on_team() {
  compression_.fill_patches();
  const PanelDigest origin = rounds_ ? plan()->digest() : origin_of(tiling());
  if (history_.origin() != origin) history_ = History(origin);
  job_journal_.job().mutable_progress()->set_steps(ring_tiling().blocks());
  Team team = plan_team();
  if (rounds_) rounds_->place_shelves(team_size(), team);
  if (!survives(team, worker_group_.lost()))
    throw Failure(error(Code::unavailable, "a worker was lost with tiles that no other has"));
  count_early_work();
  team_ = std::move(team);
  factors_.emplace(worker_group_.peers(), job_journal_.epoch(), *team_, plan(), *carried_.analysis, history_,
                   accuracy_of(job_journal_.attempt()));
  // Bordering, and the search for the sign, take the solves to be linear.
  if (!borrows() && !job_journal_.job().options().wants_sign())
    factors_->pack_if_it_pays(services_.directory, services_.settings);
  update_progress();
  log().info("The compressed matrix takes {:.1f} MB. A team of {} holds it{}",
             double(job_journal_.attempt().compressed_bytes()) / 1e6, job_journal_.job().progress().workers(),
             job_journal_.attempt().twins() ? " twice" : "");
  const auto keep_checkpoint = [&] {
    // Reused factors have served, and a job that loses them makes its own.
    if (first_step() == ring_tiling().blocks() && job_journal_.attempt().reused_factors()) return;
    if (rounds_ && std::ssize(services_.directory.workers()) > kManyWorkers)
      sleep_for(Seconds(kMostUnsavedAmongMany * services_.settings.max_lost_work_s));
    // The shelves and the patches are filled beside a root, whose holders are all busy.
    if (rounds_)
      changed_.wait_for(Seconds(kMostUnsaved * services_.settings.max_lost_work_s),
                        [this] { return finished(); });
    const auto save_group = [this](Index number) {
      return low_rank::save_group(worker_group_.peers(), job_journal_.epoch(), rounds_->savers_of(number),
                                  number, /*whole_outcome=*/false);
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
void Run::tell(WorkerId worker, const auto& request, Index tries) {
  while (tries-- > 0 && !worker_group_.is_lost(worker)) {
    const auto told = worker_group_.call<wire::Done>(worker, request);
    if (told) return;
    race({[&] { worker_group_.peers().await_loss_among(std::array{worker}); },
          [] { sleep_for(kTimeToBlame); }})
        .value();
    if (!worker_group_.is_lost(worker) && (tries == 0 || told.error().code != Code::unavailable))
      told.value();
  }
}

void Run::prepare(const std::vector<std::vector<wire::StoredBlock>>& parts) {
  const pb::Job& job = job_journal_.job();
  wire::PrepareLowRank common;
  common.set_epoch(job_journal_.epoch());
  common.set_job_id(job.id());
  common.set_due(scheduler::due_of(job));
  *common.mutable_attempt() = job_journal_.attempt();
  common.mutable_attempt()->clear_growth_curve();
  common.mutable_attempt()->clear_ranks();
  common.set_matrix(key_of_factored(job));
  common.set_matrix_bucket(job.matrix().bucket());
  *common.mutable_source() = matrix_plan(services_, job, input_.patch_holders());
  common.set_n(job.n());
  common.set_rows_per_part(job.matrix().rows_per_part());
  assign(common.mutable_worker_group(), worker_group_.peers().all());
  common.set_origin(recovered_.origin);
  common.set_analysis_name(recovered_.analysis_name);
  common.mutable_source()->set_parts_may_move(job.has_provisional());
  assign(common.mutable_links(), recovered_.links);
  common.set_ring_origin(recovered_.history.origin());
  assign(common.mutable_history(), recovered_.history.digests());
  worker_group_.each([&](WorkerId worker) {
    wire::PrepareLowRank request = common;
    request.set_self(worker);
    assign(request.mutable_parts(), parts[worker]);
    worker_group_.await_answer_of(worker);
    tell(worker, request, kTriesToPrepare);
    worker_group_.set_prepared(worker);
  });
}

// From this coordinator's memory, from a worker, from the checkpoint, or else afresh.
std::optional<AttemptFailure> Run::obtain_analysis() {
  const Index n = borrows() ? job_journal_.attempt().borrowed().n() : job_journal_.job().n();
  const Index width = job_journal_.attempt().panel_width();
  const PanelDigest origin = recovered_.origin;
  if (!may_factor() && origin == 0) return lost_what_was_borrowed();
  const bool for_transpose = job_journal_.attempt().scaled_for_transpose();
  const std::uint64_t scales = job_journal_.attempt().scales();
  const bool cross = job_journal_.attempt().cross();
  const bool lifted = scheduler::is_fp64_rung(job_journal_.attempt());
  // A fresh attempt can lift what an earlier one has left.
  const bool may_lift = lifted && origin == 0;
  Buffer encoded;
  const auto is_recovered = [&] {
    AnalysisName name = 0;
    offload(Lane::step, [&] { name = name_of_analysis(encode_analysis(*carried_.analysis)); });
    return origin == origin_of(tiling()) && may_be_same(name, recovered_.analysis_name);
  };
  const bool carried =
      carried_.analysis && (carried_.analysis_is_lifted == lifted || may_lift) &&
      carried_.analysis->scaling.estimated == cross && carried_.analysis_for_transpose == for_transpose &&
      carried_.analysis_scales == scales && (origin == 0 ? carried_.analysis_width == width : is_recovered());
  if (!carried && origin == 0) {
    job_journal_.begin_activity(kOrdering);
    const Recall recall = std::bind_front(&ReplyCache::recall, &carried_.reply_cache);
    carried_.reply_cache.begin_ordering(), matrix_.survey_through(recall);
    pass_hold_point("ordering");
    if (auto flaw = job_journal_.job().has_scales() ? find_flaw(matrix_) : std::nullopt) return flaw;
    auto analysis = cross
                        ? analyse_model(worker_group_, job_journal_.epoch(), n, width,
                                        std::bind_front(&Compression::likely_holders, &compression_), recall)
                    : has_special_scales() ? analyse(matrix_, width, special_scales())
                                           : analyse(matrix_, width);
    carried_.reply_cache.end_stage(), matrix_.survey_through({});
    if (const auto* attempt_failure = std::get_if<AttemptFailure>(&analysis)) return *attempt_failure;
    carried_.analysis = std::get<Analysis>(std::move(analysis));
  } else if (!carried) {
    wire::GetAnalysis request;
    request.set_epoch(job_journal_.epoch());
    const std::vector<WorkerId>& holders = recovered_.with_analysis;
    const WorkerId holder = holders.empty() || std::ranges::count(holders, worker_group_.self()) > 0
                                ? worker_group_.self()
                                : holders[0];
    const pb::Blob saved = checkpoint_.head().has_analysis() ? checkpoint_.head().analysis()
                                                             : checkpoint_.early().analysis().blob();
    const Result<Buffer> bytes = holders.empty()
                                     ? services_.store.get_blob(saved)
                                     : worker_group_.peers().call<wire::Done>(holder, request)->payload;
    if (!bytes && bytes.error().code != Code::unavailable) return lost_checkpoint();
    carried_.analysis = decode_analysis(n, encoded = bytes.value());
    validate(origin_of(tiling()) == origin, "an analysis is the one that was asked for");
  }
  carried_.analysis_width = width;
  carried_.analysis_for_transpose = for_transpose;
  carried_.analysis_scales = scales;
  if (!carried) carried_.analysis_is_lifted = lifted && !may_lift;
  if (lifted && !carried_.analysis_is_lifted) {
    job_journal_.begin_activity(kOrdering);
    Analysis analysis = *carried_.analysis;
    lift(matrix_, analysis);
    carried_.analysis = std::move(analysis), carried_.analysis_is_lifted = true;
  }
  // One that was fetched keeps its bytes, and so its name.
  if (encoded.empty()) offload(Lane::step, [&] { encoded = encode_analysis(*carried_.analysis); });
  count_early_work();
  encoded_analysis_ = encoded;
  if (first_step() == 0) job_journal_.job().mutable_progress()->set_steps(tiling().blocks());
  log_time("Ordering", !carried && origin == 0);
  return std::nullopt;
}

// Factors that another job has left are as good as this matrix needs.
bool Run::may_give_way() const {
  return services_.directory.may_write(Feature::fp64_low_rank) && !job_journal_.attempt().reused_factors() &&
         scheduler::has_fp64_rung_left(job_journal_.job());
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
  std::vector<lu::WorkerSlot> worker_slots = worker_slots_for_team(worker_group_, job_journal_.job());
  if (rounds_) lu::skeleton::keep_rings_from_home(worker_slots, worker_group_.self(), blocks, team_size());
  return form_team(worker_slots, recovered_.holdings, blocks, first_step(), team_size(),
                   worker_group_.self());
}

// Returns each worker's pace.
std::vector<double> Run::spare_laggards() {
  std::vector<double> paces;
  for (const lu::WorkerSlot& slot : worker_group_.worker_slots()) {
    const double pace = poll_replies_[paces.size()].reading_bytes_per_s();
    paces.push_back(slot.threads > 0 && pace > 0 ? pace : 0);
  }
  const std::vector<WorkerId> slow = laggards(paces);
  for (const WorkerId worker : slow) worker_group_.spare(worker);
  if (!slow.empty()) {
    log().info("{} workers only read, since they do so at {:.0f} to {:.0f} MB/s", slow.size(),
               paces[slow.front()] / 1e6, paces[slow.back()] / 1e6);
  }
  return paces;
}

// Only tasks and new columns need strips.
std::optional<AttemptFailure> Run::compress() {
  const bool needed = job_journal_.attempt().compressed_bytes() == 0 || (rounds_ && rounds_->need_strips()) ||
                      needs_strips(plan_team(), recovered_);
  if (needed && !may_factor()) return lost_what_was_borrowed();
  compression_.set_paces(spare_laggards());
  sharing_.begin(encoded_analysis_, needed);
  if (auto attempt_failure = compression_.run(tiling(), needed)) return attempt_failure;
  count_early_work();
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
  plain.set_expects_helpers(!finished() && Helpers::are_expected(services_.settings, job_journal_.job()));
  if (!rounds_) encode_holders(compression_.holders(), *plain.mutable_strips());
  wire::StartTeam with_checkpoint = plain;
  for (const wire::SavedPanel& panel : checkpoint_.panels()) *with_checkpoint.add_checkpoint() = panel.blob();
  worker_group_.each([&](WorkerId worker) {
    const auto is_with_it = [worker](const Slab& slab) { return slab.is_with(worker); };
    sharing_.await_adoption_by(worker);
    tell(worker, std::ranges::any_of(team_->slabs, is_with_it) ? with_checkpoint : plain);
  });
}

void Run::await_panels() {
  std::vector<double> ends_s;
  for (Index step = first_step(); step < ring_tiling().blocks(); ++step) {
    changed_.wait([&] { return history_.steps() > step; });
    ends_s.push_back((now() - last_logged_).count());
  }
  if (rounds_ && !ends_s.empty())
    log().info("The steps of a root of {} unknowns ended after {:.1f} s", ring_tiling().n(),
               fmt::join(ends_s, ", "));
}

EpochRun::Ending Run::refine() {
  std::vector<double> paces;
  for (const wire::PollReply& poll_reply : poll_replies_) paces.push_back(poll_reply.reading_bytes_per_s());
  matrix_.relieve_slow_readers(paces);
  const bool needs_fine_copy = scheduler::is_fp64_rung(job_journal_.attempt());
  std::optional<AttemptFailure> attempt_failure;
  const auto await_factors = [&] {
    side_by_side([this] { fetch_right_hand_sides(); }, [this] { await_panels(); });
    attempt_failure = doomed(job_journal_.attempt(), growth_);
    if (attempt_failure) return;
    log_time("The tournament LU", first_step() < history_.steps());
    if (needs_fine_copy) compression_.await_replaced_patches();
    enter_phase("refining");
  };
  // They take two passes, while the LU leaves most workers idle. The matrix must be known to have no flaw.
  const auto find_scales_of_transpose = [this] {
    const bool is_factoring = may_factor() && first_step() < ring_tiling().blocks();
    if (job_journal_.job().options().transpose() && is_factoring && !job_journal_.attempt().cross())
      special_scales();
  };
  side_by_side(await_factors, find_scales_of_transpose);
  if (attempt_failure) return *attempt_failure;
  wire::RefineBatch common;
  common.set_epoch(job_journal_.epoch());
  assign(common.mutable_history(), history_.digests());
  std::optional<DistributedCopy> fine;
  if (const auto& layout = compression_.fine_layout()) {
    *common.mutable_fine_layout() = layout->encode();
    fine.emplace(worker_group_.peers(), job_journal_.epoch(), *layout, *carried_.analysis);
    if (job_journal_.job().rhs_count() == 1 &&
        worker_group_.paused_share() >= services_.settings.least_paused_share)
      fine->ask_twice();
    if (borrows()) fine->go_on_after_loss();
    if (needs_fine_copy) fine->insist();
  }
  std::set<WorkerId> sweepers = holders_of(*team_);
  for (const std::vector<WorkerId>& shelf : team_->shelves) sweepers.insert(shelf.begin(), shelf.end());
  Helpers helpers(services_, worker_group_, job_journal_.job(), matrix_, common, sweepers);
  const auto search = [&]<class E>(E) {
    numeric::RemoteSystem<E> system = factors_->as_remote<E>();
    if (fine) system.fine = fine->as_remote<E>();
    system.may_give_way = may_give_way();
    const numeric::Findings findings = find_answer(system, history_.digests().back(), &helpers);
    // A solved job leaves its factors whole in memory. Saved ones are read only as a solve needs them.
    if (findings.verdict == numeric::Verdict::solved && factors_->solves() == 0 &&
        job_journal_.attempt().reused_factors())
      system.solve(numeric::Op::plain, numeric::Matrix<E>::zeros(system.n(), 1));
    return findings;
  };
  const auto searched = capture([&] { return with_entry(job_journal_.attempt().dtype(), search); });
  if (!searched && needs_fine_copy && fine && fine->has_failed()) {
    if (const auto shortage = await_shortage_for_copy()) return *shortage;
  }
  const numeric::Findings& answer = searched.value();
  // Other factors can do without their copy, but may then fall short where they would have served.
  if (answer.verdict != numeric::Verdict::solved && !attempt_failure_of(answer).final && fine &&
      fine->has_failed()) {
    const auto shortage = await_shortage_for_copy();
    if (shortage && shortage->cause() == Cause::resources) return *shortage;
  }
  log_time(fmt::format("Refining, with {} triangular solves,", factors_->solves()));
  return conclude(answer, growth_);
}

}  // namespace farsolve::job::low_rank
