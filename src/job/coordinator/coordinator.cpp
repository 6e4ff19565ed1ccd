// One job's life: a new epoch for each attempt and after each fault, until it has ended or waits again.
#include "job/coordinator/coordinator.hpp"

#include "control/jobs/giving_way.hpp"
#include "control/jobs/pause.hpp"
#include "control/jobs/provisional.hpp"
#include "core/api/accuracy.hpp"
#include "core/probe.hpp"
#include "core/runtime/log.hpp"
#include "core/runtime/restart.hpp"
#include "job/coordinator/dense/dense_run.hpp"
#include "job/coordinator/earlier_factors.hpp"
#include "job/coordinator/epoch/model_referee.hpp"
#include "job/coordinator/epoch/result.hpp"
#include "job/coordinator/haste.hpp"
#include "job/coordinator/low_rank/analyse.hpp"
#include "job/coordinator/low_rank/run.hpp"
#include "job/coordinator/record/false_matrix.hpp"
#include "job/coordinator/record/lost_parts.hpp"
#include "job/coordinator/record/stall_detector.hpp"
#include "job/coordinator/remembered_blocks.hpp"
#include "job/group/rounding.hpp"
#include "job/protocol/hold_points.hpp"
#include "job/protocol/stated_accuracy.hpp"
#include "matrix/patches/chain.hpp"
#include "scheduler/exposure.hpp"
#include "scheduler/ladder.hpp"
#include "scheduler/memory_model.hpp"
#include "store/space/ledger.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kSlowStart{1};  // of an epoch, which the log then explains
constexpr Seconds kLongestBackoff{5};
// By then the directory would have listed the others as down, if they were.
constexpr Seconds kLongestIsolation{15};
// Meanwhile caches are evicted. It is well before a job that lacks room is paused.
constexpr Index kTriesForRoom = 10;

class Coordinator {
 public:
  Coordinator(const Services& services, std::string job_id, const control::Allocation& allocation,
              std::function<void()> stand_aside)
      : services_(services),
        job_id_(std::move(job_id)),
        allocation_(allocation),
        stand_aside_(std::move(stand_aside)) {}

  void run(std::optional<pb::Job> appointed) {
    carried_.confirm_entries = std::bind_front(&ModelReferee::confirm, &referee_);
    carried_.mark_saved_batches = std::bind_front(&ModelReferee::mark_saved_batches, &referee_);
    carried_.reply_cache.witness = {std::bind_front(&ModelReferee::testify, &referee_),
                                    std::bind_front(&ModelReferee::hear_testimony, &referee_)};
    const auto lifeline_between_epochs = restart_after_crash();
    for (Index failures = 0;;) {
      JobJournal job_journal(services_, appointed ? *std::exchange(appointed, std::nullopt) : begin_epoch());
      const auto lifeline = restart_after_crash(place_of(job_journal.job()), job_journal.epoch());
      if (!std::exchange(begun_, true)) take_over(job_journal.job());
      if (!turn_) turn_ = services_.matrix_turns.wait(job_journal.job());

      const Instant began = carried_.epoch_began = now();
      const Status status =
          race({[&] { run_epoch(job_journal); }, [&] { progress_.watch(job_journal.job()); },
                [&] { referee_.watch(job_journal.job()); }});
      if (status && job_journal.job().state() != pb::RUNNING) return;
      if (status) continue;
      may_go_alone_ = may_hurry_ = false;

      JobLog{job_id_, job_journal.epoch()}.warn("The epoch ended: {}", status.error().message);
      if (!carried_.fault) carried_.fault = {status.error().message, now(), {}};
      if (isolated_since_ && now() - *isolated_since_ > kLongestIsolation) stand_aside_();
      epochs_without_room_ = status.error().code == Code::no_space ? epochs_without_room_ + 1 : 0;
      status.error().code == Code::no_space ? shortage_.note(services_.jobs, job_id_) : shortage_.end();
      if (progress_.pause_if_hopeless(job_journal.job(), status.error(), isolated_since_.has_value())) return;
      failures = now() - began > kLongestBackoff ? 0 : failures + 1;
      if (failures > 2) sleep_for(std::min(kLongestBackoff, Seconds(0.1 * failures)));
    }
  }

 private:
  pb::Job begin_epoch() {
    return services_.jobs.begin_epoch(job_id_, services_.directory.self().name, allocation_).value();
  }

  // A small job whose matrix and allocation are all on this worker calls no other, so no other's fault or
  // distance costs it anything.
  bool goes_alone(const pb::Job& job) const {
    const std::string& self = services_.directory.self().name;
    if (!may_go_alone_ || !job.has_reserved_for() || job.reserved_for() != pb::DENSE ||
        job.has_provisional() || job.allocation_size() != 1 || job.allocation(0) != self)
      return false;
    const auto parts = locate_blocks(services_, job, {.all_others = true});
    return std::ranges::none_of(parts, [](const wire::StoredBlock& part) { return part.holders().empty(); });
  }

  void take_answer(JobJournal& job_journal, MatrixTurns::Answer& answer) {
    probe("solve.shared_passes");
    JobLog{job_id_, job_journal.epoch()}.info(
        "It has shared another load case's passes, and an earlier job's factors");
    pb::Job& job = job_journal.job();
    *job.mutable_attempts() = answer.job.attempts();
    *job.mutable_progress() = answer.job.progress();
    *job.mutable_accuracy() = answer.job.accuracy();
    job.mutable_timing()->set_refine_s(answer.job.timing().refine_s());
    publish(job_journal, *answer.rhs);
  }

  void take_over(const pb::Job& job) {
    carried_.job_started = now();
    may_go_alone_ = job.attempts().empty() && control::is_small(job) && !job.matrix().has_computed() &&
                    !job.matrix().has_patched() && job.affinity().factored_by() == pb::DENSE;
    if (job.attempts().empty()) return;
    probe("solve.took_over_job");
    // The record is saved all the time, so the clock says when the fault was.
    const pb::Timing& timing = job.timing();
    const Seconds gap(
        std::max(0.0, services_.runtime.cluster_time_s() - timing.started_at_s() - timing.solve_s()));
    carried_.job_started -= Seconds(timing.solve_s()) + gap;
    // A longer gap is an outage, in which the job is paused and loses no work.
    const Seconds unnoticed = std::min(gap, Seconds(services_.settings.failure_timeout_s));
    const bool was_paused = job.first_epoch() == job.epoch();
    if (was_paused && !scheduler::is_running(*job.attempts().rbegin())) return;  // between two attempts
    carried_.fault = {was_paused ? "the job was paused" : "the job lost its coordinator or its quorum",
                      now() - gap, unnoticed, false, false};
  }

  void run_epoch(JobJournal& job_journal) {
    pb::Job& job = job_journal.job();
    if (job.attempts().empty())
      job.mutable_timing()->set_started_at_s(services_.runtime.cluster_time_s() - elapsed_s());
    referee_.look_at_lenders(job);
    if (const auto answer = turn_->answer) return turn_.reset(), take_answer(job_journal, *answer);
    if ((carried_.exclusions.all_others = goes_alone(job)))
      probe("solve.went_alone"), job_journal.keep_log_back();
    if (job.has_progress()) job.mutable_progress()->clear_result_lacks_room();
    if (job.too_large_for_dense() && fits_densely_on_all(job)) job.set_too_large_for_dense(false);
    if (carried_.fault) job.set_reason("recovering: " + carried_.fault->cause);
    if (!follow(referee_.rule(job), job_journal) ||
        !follow(carried_.exclusions.disproofs.rule(), job_journal))
      return;
    if (const Status valid = learn_scales(job); !valid)
      return end(job_journal, pb::FAILED, valid.error().message);
    const auto may_hurry = [&] {
      return may_hurry_ && !carried_.fault && may_begin_in_haste(job_journal, services_.settings);
    };
    carried_.exclusions.only =
        may_hurry() && team_suffices_ ? team_of(job, services_.directory) : std::set<std::string>();
    if (job.attempts().empty() && !job.matrix_of().empty() && !carried_.exclusions.disproofs.has_voided())
      adopt_earlier_factors(job_journal, may_hurry());
    if (job.state() != pb::RUNNING) return;
    const bool in_haste = may_hurry();
    if (!in_haste) carried_.exclusions.only.clear();

    if (!job_journal.has_attempt() && !next_attempt(job))
      return end(job_journal, pb::FAILED, scheduler::exhausted_reason(job));
    // Each of the two waits for whoever is paused, so they wait together.
    std::optional<WorkerGroup> responders;
    Result<std::vector<wire::StoredBlock>> parts = std::vector<wire::StoredBlock>();
    const Instant began = now();
    Seconds roll_call{};
    Result<pb::PatchHolders> patch_holders = pb::PatchHolders();
    const auto find_parts = [&] {
      auto known = in_haste ? recall_blocks(services_, job, carried_.exclusions) : std::nullopt;
      if (known) return void(parts = std::move(*known));
      parts = capture([&] { return locate_blocks(services_, job, carried_.exclusions, in_haste); });
    };
    const auto locate = [&] {
      if (!job.matrix().has_patched()) return find_parts();
      side_by_side(find_parts, [&, patched = job.matrix()] {
        patch_holders = capture([&] { return matrix::locate_patches(services_.store, patched); });
      });
    };
    const auto look_ahead = [&] {
      if (in_haste && job_journal.has_attempt())
        side_by_side([&] { job_journal.write_what_was_kept_back(); }, [&] { fetch_small_rhs(job); });
    };
    const auto call_roll = [&] {
      responders.emplace(form(job_journal, in_haste)), roll_call = now() - began;
    };
    const Status formed =
        capture([&] { side_by_side(call_roll, [&] { side_by_side(locate, look_ahead); }); });
    if (const auto blame =
            carried_.exclusions.crashes.blame(services_.directory.workers(), job.first_epoch()))
      return blame->is_certain ? end(job_journal, pb::FAILED, blame->cause) : set_aside(job, blame->cause);
    formed.value();
    const Instant located = now();
    WorkerGroup& worker_group = *responders;
    const bool has_guessed = !carried_.exclusions.only.empty() || worker_group.has_late_members();
    if (!carried_.exclusions.only.empty() && std::ranges::any_of(parts.value(), lacks_holder))
      return probe("solve.looked_beyond_team"), void(team_suffices_ = false);
    if (await_lost_parts(services_, job_journal, worker_group, carried_.exclusions, parts.value()) !=
        Wait::over)
      return;
    referee_.keep_to_fit(job, worker_group);
    const Input input(services_, job, std::move(parts).value(), worker_group, patch_holders.value());
    std::optional<pb::Attempt> fresh;
    if (!job_journal.has_attempt()) fresh = choose_attempt(job, worker_group.peers(), input);
    if (fresh && fresh->method() == pb::DENSE && has_guessed) return give_up_haste();
    if (now() - carried_.epoch_began > kSlowStart) {
      JobLog{job_id_, job_journal.epoch()}.info(
          "The roll call took {:.2f} s, finding the parts beside it {:.2f} s, and choosing the method {:.2f} "
          "s",
          roll_call.count(), Seconds(located - began).count(), Seconds(now() - located).count());
    }
    if (const auto objection = fresh ? objection_to(*fresh, job, worker_group) : std::nullopt)
      return end(job_journal, pb::FAILED, *objection);
    if (job.has_provisional() && fresh && fresh->method() == pb::DENSE &&
        (job.attempts().empty() || !fits_beside_parity(job, worker_group) ||
         store::lacks_room_to_run(listed_claim(job), services_.directory.workers(), services_.settings)))
      return put_parity_first(job);
    if (!reserve_for((fresh ? *fresh : job_journal.attempt()).method(), job_journal)) return;
    worker_group.confine_to({job.allocation().begin(), job.allocation().end()});
    if (!fresh) spare_late_members(worker_group);
    if (fresh) fresh->set_rounding(commonest_rounding(worker_group));
    const bool lacked_room = epochs_without_room_ >= kTriesForRoom;
    if (!fresh && should_change_rounding(worker_group, job, services_.settings, lacked_room)) {
      change_rounding(worker_group, job_journal.attempt());
      // The next epoch's fence has the workers drop the tiles.
      if (job_journal.attempt().method() == pb::DENSE) return job_journal.save();
    }
    keep_to_rounding(worker_group, fresh ? *fresh : job_journal.attempt());
    const bool dense = (fresh ? *fresh : job_journal.attempt()).method() == pb::DENSE;
    // Any loss ends a dense epoch. A low-rank one turns to the other holder of what is late or lost.
    worker_group.release_bystanders(dense ? input.keepers() : input.holders(), fresh.has_value());
    last_group_ = worker_group.names();
    const EpochContext context{services_, job_journal, worker_group, input, carried_};
    auto run = dense ? DenseRun::begin(context, fresh) : low_rank::Run::begin(context, fresh);
    JobLog{job_id_, job_journal.epoch()}.info(
        "Attempt {}, {} workers, from step {} of {}: {} with panel width {}{}", job.attempts_size(),
        worker_group.size(), run->first_step(), job.progress().steps(),
        dense ? pb::Precision_Name(job_journal.attempt().precision())
              : fmt::format("low rank {}at tolerance {:g}",
                            scheduler::is_fp64_rung(job_journal.attempt()) ? "in FP64 " : "",
                            job_journal.attempt().tolerance()),
        job_journal.attempt().panel_width(),
        job_journal.attempt().reused_factors() ? ", and an earlier job's factors" : "");
    if (const Index single = input.parts_with_one_holder();
        single > 0 && !dense && input.shape().is_coded()) {
      JobLog{job_id_, job_journal.epoch()}.info("{} of {} strips have no second reader", single,
                                                input.shape().parts());
    }
    const EpochRun::Ending ending = run->run();
    if (const auto* const paces = std::get_if<Paces>(&ending)) return conclude(job_journal, *paces);
    if (const auto* const failure = std::get_if<AttemptFailure>(&ending))
      return conclude(job_journal, *failure);
    const auto end_turn = [&] { run.reset(), turn_.reset(); };
    // The next batch need not wait until this x is stored. Nor must any job, while this x waits for room.
    if (control::may_share_passes(job)) end_turn();
    publish(job_journal, *carried_.rhs, end_turn);
  }

  // A load case does nothing else before it needs b.
  void fetch_small_rhs(const pb::Job& job) {
    if (carried_.rhs || job.rhs().size() > store::kBlobBlockSize) return;
    if (!capture([&] { carried_.rhs.emplace(services_, job).load(); })) carried_.rhs.reset();
  }

  void give_up_haste() { probe("solve.gave_up_haste"), may_hurry_ = false; }

  // Returns whether the job goes on.
  bool follow(const ModelReferee::Ruling& ruling, JobJournal& job_journal) {
    if (ruling.voids_attempt) {
      carried_.forget_matrix();
      job_journal.void_attempt();
      referee_.note_voided();
    }
    if (!ruling.failure) return true;
    if (job_journal.has_attempt()) set_outcome(job_journal.attempt(), Outcome::model_failed);
    return end(job_journal, pb::FAILED, *ruling.failure), false;
  }

  // The next attempt has other factors, so no worker takes anything that it remembers for theirs.
  bool follow(const Disproofs::Ruling& ruling, JobJournal& job_journal) {
    if (ruling.voids_attempt)
      probe("proof.voided_attempt"), carried_.forget_matrix(), job_journal.void_attempt();
    if (ruling.failure) {
      pb::Job& job = job_journal.job();
      if (!mend_matrix(services_, job, ruling))
        return end(job_journal, pb::FAILED, *ruling.failure + ", and submit A again under a new id"), false;
      if (job.state() != pb::RUNNING) return false;
    }
    if (ruling.pause) return set_aside(job_journal.job(), *ruling.pause), false;
    return true;
  }

  // Fails if they are invalid: parts that were uploaded as loads can be committed as scales.
  Status learn_scales(const pb::Job& job) {
    if (!carried_.size_exponents.empty()) return {};
    const auto scales = job.has_scales() ? read_scales(services_.store, job) : std::vector<double>();
    if (const Status valid = check_scales(scales, 0, pb::FLOAT64); !valid) return valid;
    carried_.size_exponents = scales.empty() ? std::vector<int>(job.n()) : numeric::size_exponents_of(scales);
    return {};
  }

  // Scales that are all alike change nothing.
  std::uint64_t scales_checksum() const {
    const std::vector<int>& exponents = carried_.size_exponents;
    if (std::ranges::count(exponents, 0) == std::ssize(exponents)) return 0;
    return checksum(fmt::to_string(fmt::join(exponents, " "))) | 2;
  }

  std::optional<std::string> objection_to(const pb::Attempt& attempt, const pb::Job& job,
                                          const WorkerGroup& worker_group) const {
    if (attempt.method() != pb::DENSE) return std::nullopt;
    if (job.too_large_for_dense()) return scheduler::too_large_reason(job);
    const auto stored_share = [this](Bytes size) {
      return services_.store.bytes_per_worker_with_all_live(size);
    };
    scheduler::Problem problem{job.n(), attempt.precision(), attempt.dtype()};
    if (job.matrix().has_computed()) problem.model.emplace();
    return scheduler::objection_to(problem, services_.directory.workers(), stored_share, services_.settings,
                                   rounding_otherwise(worker_group));
  }

  // Workers may have come since the commit. Those that drain may come back, like those that are down, and
  // until then the others' disks take what their memory cannot.
  bool fits_densely_on_all(const pb::Job& job) const {
    const std::vector<Member> workers = services_.directory.workers();
    Bytes memory = 0;
    for (const Member& worker : workers) memory += worker.memory;
    const Bytes size = job.n() * job.n() * entry_bytes(job.matrix().dtype());
    return !workers.empty() && scheduler::memory_needed(size, std::ssize(workers)) <= memory;
  }

  // Making the parity of a whole matrix takes about as much again as the fixed working memory.
  bool fits_beside_parity(const pb::Job& job, const WorkerGroup& worker_group) const {
    Bytes memory = 0;
    for (const Member& worker : services_.directory.workers()) {
      if (worker_group.find(worker.name)) memory += worker.memory - scheduler::kFixedWorkingMemory;
    }
    const Bytes size = job.n() * job.n() * entry_bytes(job.matrix().dtype());
    return scheduler::memory_needed(size, worker_group.size()) <= memory;
  }

  std::optional<pb::Attempt> next_attempt(const pb::Job& job, std::optional<double> sampled = {}) const {
    return scheduler::next_attempt(job, sampled, services_.directory.may_write(Feature::fp64_low_rank));
  }

  pb::Attempt choose_attempt(const pb::Job& job, Peers& peers, const Input& input) const {
    const bool sampled = scheduler::first_method(job, services_.settings) == pb::LOW_RANK &&
                         scheduler::is_worth_sampling(job, services_.settings);
    const auto tolerance = sampled ? low_rank::sample_tolerance(services_, peers, input, job) : std::nullopt;
    if (sampled && !tolerance)
      JobLog{job_id_, job.epoch()}.info("A sample of the rows does not compress, so the method is dense");
    pb::Attempt attempt = next_attempt(job, tolerance).value();
    set_outcome(attempt, Outcome::running);
    attempt.set_scales(scales_checksum());
    attempt.set_factors(services_.runtime.random());
    return attempt;
  }

  // Returns whether the job has room for the method. If not, it has given up what it had and is back in the
  // queue, at its old place: so no job holds room while it waits for more.
  static bool reserve_for(pb::Method method, JobJournal& job_journal) {
    pb::Job& job = job_journal.job();
    const bool fits = method == pb::LOW_RANK || job.reserved_for() == pb::DENSE;
    if (!job.has_reserved_for() && method == pb::LOW_RANK)
      *job.mutable_allocation() = job.low_rank_allocation().workers();
    job.set_reserved_for(method);
    if (fits) return true;
    probe("solve.queued_again_for_dense");
    JobLog{job.id(), job_journal.epoch()}.info("Back in the queue, to reserve room for the dense method");
    job.set_state(pb::QUEUED);
    job.clear_reason();
    if (!job_journal.has_attempt()) job.clear_progress();
    job_journal.save();
    return false;
  }

  // A dense solve is too long to go without parity, and would be slowed by it.
  void put_parity_first(pb::Job& job) const {
    probe("solve.dense_job_waits_for_parity");
    const auto step_back = [](pb::Job& stored) -> Status {
      if (!stored.has_provisional()) return {};
      const double started_at_s = stored.timing().started_at_s();
      control::put_parity_first(stored);
      if (!stored.attempts().empty()) {
        stored.mutable_timing()->set_started_at_s(started_at_s);
        stored.clear_progress();
      }
      stored.set_reserved_for(pb::DENSE);
      return {};
    };
    job =
        services_.jobs.update_in_epoch(job.id(), job.epoch(), control::if_same_input(job, step_back)).value();
  }

  WorkerGroup form(JobJournal& job_journal, bool in_haste) {
    const Instant began = now();
    WorkerGroup worker_group =
        WorkerGroup::form(services_, fence_for(job_journal), carried_.exclusions, carried_.adaptive_timeout,
                          in_haste ? when_answers_suffice(job_journal) : AnswersSuffice());
    // An epoch that ended to move tiles may have hidden a fault that was about to be noticed.
    for (const std::string& name : last_group_) {
      if (job_journal.has_attempt() && !carried_.fault && !worker_group.find(name))
        carried_.fault = {name + " stopped answering", began, now() - began};
    }
    refuse_minority(worker_group);
    const bool test_links = carried_.fault && carried_.fault->links_may_be_broken;
    return test_links ? worker_group.without_broken_links() : std::move(worker_group);
  }

  // Nobody joins a running epoch, so a few workers would replay the others' tiles and then do all the work.
  // If most are out of reach, the cut is more likely around the coordinator: it heals, or another takes over.
  void refuse_minority(const WorkerGroup& worker_group) {
    const std::set<std::string>& team = carried_.exclusions.only;
    const Index live = team.empty() ? std::ranges::count(services_.directory.workers(), true, &Member::live)
                                    : std::ssize(team);
    if (carried_.exclusions.all_others || 2 * worker_group.size() >= live) return isolated_since_.reset();
    probe("solve.refused_minority_group");
    if (!isolated_since_) isolated_since_ = now();
    carried_.exclusions.absent.clear();
    throw Failure(
        error(Code::unavailable, "only {} of {} live workers are within reach", worker_group.size(), live));
  }

  // Reuse is a recovery in which most tiles turn out to be finished.
  void adopt_earlier_factors(JobJournal& job_journal, bool in_haste) {
    std::vector<wire::FoundFactors> all;
    side_by_side(
        [&] { all = find_earlier_factors(services_, job_journal.job(), carried_, scales_checksum()); },
        [&] {
          if (in_haste) job_journal.running_jobs();  // the roll call will recall them
        });
    for (const wire::FoundFactors& found : all) {
      if (found.attempt().method() == pb::DENSE && job_journal.job().reserved_for() == pb::LOW_RANK)
        return void(reserve_for(pb::DENSE, job_journal));
      if (adopt_factors(job_journal, found, in_haste)) return probe("solve.reused_factors");
    }
  }

  void conclude(JobJournal& job_journal, const Paces& paces) {
    probe("solve.rebalanced");
    carried_.paces = paces;
    ++carried_.moves;
    job_journal.save();
  }

  void conclude(JobJournal& job_journal, const AttemptFailure& attempt_failure) {
    if (attempt_failure.cause() == Cause::resources) return find_room(job_journal, attempt_failure);
    require(!attempt_failure.final || attempt_failure.cause() == Cause::matrix,
            "only the matrix has a verdict");
    probe(fmt::format("solve.attempt_{}", name_of(attempt_failure.outcome)));
    JobLog{job_id_, job_journal.epoch()}.warn("The attempt was given up: {}", attempt_failure.detail);
    set_outcome(job_journal.attempt(), attempt_failure.outcome);
    job_journal.attempt().set_detail(attempt_failure.detail);
    // Factors that have lain in memory since another job do not get the last word.
    // Nor do those that an earlier release began in A's scales for a transposed job, nor those in
    // estimated scales.
    const pb::Attempt& attempt = job_journal.attempt();
    const bool in_other_scales = attempt.method() == pb::DENSE && attempt.precision() == pb::FP64 &&
                                 attempt.scaled_for_transpose() != job_journal.job().options().transpose();
    if (attempt_failure.final && !attempt.reused_factors() && !in_other_scales && !attempt.cross())
      return end(job_journal, pb::FAILED, attempt_failure.detail);
    job_journal.save();
    if (attempt_failure.keeps_tiles)
      carried_.rhs.reset(), low_rank::Run::pass_on_tiles(job_journal, next_attempt(job_journal.job()));
  }

  // The attempt goes on with it.
  void find_room(JobJournal& job_journal, const AttemptFailure& shortage) const {
    if (shortage.outcome == Outcome::confined) return spread_out(job_journal, shortage.detail);
    if (shortage.outcome == Outcome::crowded && queue_for_memory(job_journal, shortage.detail)) return;
    set_aside(job_journal.job(), shortage.detail);
  }

  static void spread_out(JobJournal& job_journal, const std::string& cause) {
    probe("solve.spread_out_for_memory");
    JobLog{job_journal.job().id(), job_journal.epoch()}.warn("Going on with all workers, since {}", cause);
    job_journal.job().clear_allocation();
    job_journal.save();
  }

  // At its old place, so no later job passes it, and for more memory each time. So in the end it runs alone.
  // Returns false if the queue would start it again at once.
  static bool queue_for_memory(JobJournal& job_journal, const std::string& cause) {
    pb::Job& job = job_journal.job();
    if (job_journal.running_jobs().size() < 2 || job.crowded_out() >= scheduler::kMostCrowdedOut)
      return false;
    probe("solve.queued_again_for_memory");
    JobLog{job.id(), job_journal.epoch()}.warn("Back in the queue, to reserve more memory: {}", cause);
    job.set_crowded_out(job.crowded_out() + 1);
    job.set_state(pb::QUEUED);
    job.clear_reason();
    job.mutable_progress()->clear_phase();
    job_journal.save();
    return true;
  }

  // At once, since every further epoch would take more memory, or more workers.
  void set_aside(pb::Job& job, const std::string& cause) const {
    probe("solve.paused_for_memory");
    const auto pause = [&](pb::Job& stored) -> Status {
      control::pause(
          stored, pb::Pause::REPEATED_FAILURE,
          fmt::format("It was set aside, because {}. Its input is kept. It is tried again, after a "
                      "longer wait each time.",
                      cause));
      return {};
    };
    job = services_.jobs.update_in_epoch(job.id(), job.epoch(), control::if_same_input(job, pause)).value();
    JobLog{job_id_, job.epoch()}.warn("Paused. {}", job.reason());
  }

  // x is in the store, at two sites, before the one write that makes it the job's result.
  void publish(
      JobJournal& job_journal, RightHandSides& solved, const std::function<void()>& before_waiting = [] {}) {
    wait_while_held(job_id_, "storing", services_.directory.self().name);
    store_result(services_, job_journal, solved, before_waiting);
    wait_while_held(job_id_, "publishing", services_.directory.self().name);
    set_outcome(job_journal.attempt(), Outcome::solved);
    if (const auto& entries = referee_.precedent()) *job_journal.job().mutable_entries() = *entries;
    job_journal.job().mutable_progress()->set_fraction(1);
    end(job_journal, pb::SOLVED, "");
  }

  void end(JobJournal& job_journal, pb::JobState state, const std::string& reason) {
    pb::Job& job = job_journal.job();
    job.set_state(state);
    job.set_reason(reason);
    job.mutable_progress()->clear_phase();
    job.mutable_progress()->clear_estimated_remaining_s();
    job.mutable_progress()->clear_saved_batches();
    job.mutable_progress()->clear_entries_of_batches();
    job.mutable_progress()->clear_saved_replies();
    job.mutable_timing()->set_solve_s(elapsed_s());
    job.mutable_timing()->set_ended_at_s(services_.runtime.cluster_time_s());
    job_journal.save();
    JobLog{job_id_, job_journal.epoch()}.info("{} after {:.1f} s {}", pb::JobState_Name(state), elapsed_s(),
                                              reason);
  }

  double elapsed_s() const { return (now() - carried_.job_started).count(); }

  const Services& services_;
  const std::string job_id_;
  const control::Allocation allocation_;
  const std::function<void()> stand_aside_;
  Carried carried_{.adaptive_timeout = AdaptiveTimeout(services_.settings)};
  StallDetector progress_{services_};
  ModelReferee referee_{services_};
  control::RoomShortage shortage_;
  std::optional<Instant> isolated_since_;  // from most live workers
  std::vector<std::string> last_group_;
  Index epochs_without_room_ = 0;  // in a row
  std::shared_ptr<MatrixTurns::Ticket> turn_;
  bool may_go_alone_ = false;  // from its start until the first fault
  bool may_hurry_ = true;      // likewise, or until a guess has failed
  bool team_suffices_ = true;  // until a part has been missed in it
  bool begun_ = false;
};

}  // namespace

Status coordinate(Services services, const std::string& job_id, const control::Allocation& allocation,
                  std::function<void()> stand_aside, std::optional<pb::Job> appointed) {
  return capture(
      [&] { Coordinator(services, job_id, allocation, std::move(stand_aside)).run(std::move(appointed)); });
}

}  // namespace farsolve::job
