#include "job/worker/worker.hpp"

#include <map>
#include <ranges>

#include "core/memory_shortage.hpp"
#include "core/probe.hpp"
#include "core/runtime/due.hpp"
#include "core/runtime/memory_ledger.hpp"
#include "core/runtime/restart.hpp"
#include "job/group/link_check.hpp"
#include "job/protocol/checks.hpp"
#include "job/protocol/pace_trial.hpp"
#include "job/worker/dense/dense_session.hpp"
#include "job/worker/dense/snapshots.hpp"
#include "job/worker/dense/tile_migration.hpp"
#include "job/worker/factor_cache.hpp"
#include "job/worker/low_rank/session.hpp"
#include "job/worker/session/warm_memory.hpp"
#include "job/worker/session_requests.hpp"
#include "matrix/models/models.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "scheduler/memory_model.hpp"
#include "scheduler/pause_meter.hpp"

namespace farsolve::job {
namespace {

constexpr Seconds kTimeToLookUp{3};  // the paused jobs, while a new one waits
constexpr Seconds kTimeToPlan{5};    // from a fence, as a rule
// Guests have no reservation. They stay beside a job only while the factors in use take at most this part of
// the memory.
constexpr double kMostWithGuests = 0.25;
constexpr Seconds kTidyInterval{5};
// A low-rank epoch goes on without a site that is cut off, and takes back those that still have its session.
constexpr Seconds kLowRankOrphaned{180};
constexpr Seconds kMemoryGlance{0.2}, kIdleMemoryGlance{2};
// Factors go with their matrix. A worker that has no piece of it cannot tell a cache from the tiles of a job
// that waits for a quorum, so it keeps both for this long, or for as long as caches last.
constexpr Seconds kLongestOutage{24 * 3600};
constexpr Seconds kTimeToJudgePace{3};
constexpr Bytes kLeastWarmShare = 64 * kMiB;
constexpr Index kEndedJobsKept = 12;  // for their timelines

}  // namespace

class Worker::State {
 public:
  explicit State(Services services)
      : services_(services), turns_(services.directory.self().threads), scope_(services.runtime) {
    serve_control();
    registrations_.push_back(
        services_.store.on_drop([this](const std::string& bucket) { factor_cache_.give_up_matrix(bucket); }));
    registrations_.push_back(
        services_.models.share_memory_with({[this] { return factor_cache_.peak_bytes(); },
                                            [this] { return factor_cache_.drop_oldest_cache(); }}));
    scope_.spawn([this] { tidy(); });
    scope_.spawn([this] { watch_memory(); });
  }

  // The precision is not known yet. A worker that holds much will reuse those pages, or has none to spare.
  void expect(Bytes matrix_size) {
    Bytes held = 0;
    for (const auto& [id, factors] : factor_cache_.all()) held += factors->memory_at_rest();
    const Index workers = std::ranges::count(services_.directory.workers(), true, &Member::live);
    const Bytes share = matrix_size / std::max<Index>(workers, 1), memory = services_.directory.self().memory;
    if (share < kLeastWarmShare || held > kLeastWarmShare || memory_is_short() ||
        share + scheduler::working_memory(share) > memory)
      return;
    // Enough for FP32 tiles and a slab. An FP64 slab would add to the engine's peak.
    warm_.prepare(share + share / 2, std::min(share, memory / 4));
  }

  Bytes factor_bytes() const { return factor_cache_.needed_bytes(); }

  void release(const std::string& job_id, Epoch epoch, bool keep_tiles) {
    if (!job_entries_.contains(job_id)) return;
    scope_.spawn([this, job_entry = job_entries_.at(job_id), epoch, keep_tiles] {
      const auto permit = job_entry->changing_session.acquire();
      if (job_entry->epoch > epoch) return;
      end_session(*job_entry);
      if (job_entry->epoch > epoch) return;
      if (const auto id = job_entry->factors)
        keep_tiles ? factor_cache_.set_aside(*id) : factor_cache_.give_up(*id, job_entry->timeline.job_id());
      job_entry->ended = true;
    });
  }

  void inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
    for (const auto& [id, factors] : factor_cache_.all()) {
      Epoch epoch = 0;
      for (const auto& [job_id, job_entry] : job_entries_) {
        if (job_entry->session && &job_entry->session->factors() == factors.get())
          epoch = job_entry->session->epoch();
      }
      visit(*factors, epoch);
    }
  }

 private:
  template <class Request, class Reply, class Handler>
  void serve(Handler handler) {
    registrations_.push_back(services_.rpc.serve<Request, Reply>(handler));
  }

  const std::string& name() const { return services_.directory.self().name; }

  std::shared_ptr<JobEntry> entry_of(const std::string& job_id) {
    auto& job_entry = job_entries_[job_id];
    if (!job_entry) job_entry = std::make_shared<JobEntry>(services_.runtime, job_id);
    return job_entry;
  }

  void serve_control() {
    serve<wire::GetTile, wire::Growth>([this](const wire::GetTile& request, Buffer) {
      const auto entry = factor_cache_.all().find(request.factors());
      // A copy, since the factor cache may drop them meanwhile.
      const auto factors =
          entry == factor_cache_.all().end() ? nullptr : std::dynamic_pointer_cast<Factors>(entry->second);
      if (!factors) throw Failure(error(Code::not_found, "{} has no tiles of that attempt", name()));
      return hand_over(*factors, request.tile());
    });
    serve<wire::GetTimeline, wire::Timeline>([this](const auto& request, Buffer) {
      const auto job_entry = job_entries_.find(request.job_id());
      return With{job_entry == job_entries_.end() ? wire::Timeline()
                                                  : job_entry->second->timeline.recorded()};
    });
    serve<wire::FindFactors, wire::FoundFactors>(
        [this](const auto& request, Buffer) { return With{factor_cache_.find_finished(request)}; });
    serve<wire::Fence, wire::SurvivingState>(
        [this](const auto& request, Buffer) { return With{fence(request)}; });
    serve<wire::Prepare, wire::Prepared>(
        [this](const auto& request, Buffer) { return With{prepare(request)}; });
    serve<wire::PrepareLowRank, wire::Done>([this](const wire::PrepareLowRank& plan, Buffer) {
      adopt_due(plan.due());
      begin_session(plan, [&](std::shared_ptr<low_rank::Factors> factors, Timeline& timeline) {
        warm_.take();  // its pages were meant for dense tiles
        return std::make_unique<low_rank::Session>(services_, std::move(factors), plan, timeline);
      });
      return With<wire::Done>{};
    });
    registrations_.push_back(
        services_.rpc.listen<wire::EndEpoch>([this](const Address&, const wire::EndEpoch& request, Buffer) {
          scope_.spawn([this, request] { end_epoch(request); });
        }));
  }

  void end_epoch(const wire::EndEpoch& request) {
    // The session may still be being prepared.
    for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
      if (job_entry->epoch != request.epoch()) continue;
      const auto permit = job_entry->changing_session.acquire();
      if (!job_entry->session || job_entry->session->epoch() != request.epoch()) continue;
      job_entry->solved = request.solved();
      job_entry->ended |=
          (is_guest(job_entry->epoch) || request.gives_way()) && job_entry->epoch == request.epoch();
      if (request.solved()) job_entry->session->note_solved();
      end_session(*job_entry);
      if (request.gives_way()) factor_cache_.set_aside(*job_entry->factors);
      if (!request.keep_tiles()) factor_cache_.give_up(*job_entry->factors, job_id);
    }
  }

  // Ends the guests from before `epoch` that have these factors, or all of those. Returns whether there were
  // any.
  bool send_guests_away(Epoch epoch, std::optional<FactorsId> factors, const std::string& newcomer) {
    bool any = false;
    for (const auto& [id, job_entry] : std::map(job_entries_)) {
      JobEntry& guest = *job_entry;
      const auto must_go = [&] {
        return is_guest(guest.epoch) && guest.epoch < epoch && !guest.ended &&
               (!factors || guest.factors == factors);
      };
      if (id == newcomer || !must_go()) continue;
      const Epoch last = guest.epoch + 1;
      guest.enter(last);
      const auto permit = guest.changing_session.acquire();
      if (guest.epoch != last) continue;
      probe("held.guest_gave_way");
      end_session(guest);
      guest.ended = guest.epoch == last, any = true;
    }
    return any;
  }

  // A job has asked what is left of them, and rests its plan on the answer.
  bool are_promised(FactorsId factors) const {
    return std::ranges::any_of(job_entries_, [&](const auto& entry) {
      const JobEntry& job = *entry.second;
      return !is_guest(job.epoch) && !job.ended && job.factors == factors && job.planned != job.epoch &&
             now() - job.heard < kTimeToPlan;
    });
  }

  // Stops the jobs that have ended, in case their EndEpoch was lost, and any whose factors this one takes.
  void retire_others(const wire::Fence& fence) {
    for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
      if (is_guest(fence.epoch()) || is_guest(job_entry->epoch)) continue;
      const bool runs = std::ranges::count(fence.running_jobs(), job_id) > 0;
      const bool older = job_entry->epoch < fence.epoch() || now() - job_entry->heard > kOrphaned;
      const bool gives_way = older && (!runs || job_entry->factors == fence.factors());
      // Voters that went back in time can give an epoch out again, and requests find their session by it.
      const bool had_this_epoch = job_entry->epoch == fence.epoch() && job_id != fence.job_id();
      if (job_entry->ended || !(gives_way || had_this_epoch)) continue;
      job_entry->enter(fence.epoch());
      const auto permit = job_entry->changing_session.acquire();
      if (job_entry->epoch != fence.epoch()) continue;
      if (job_entry->session) probe("solve.stopped_ended_job");
      end_session(*job_entry);
      job_entry->ended = job_entry->epoch == fence.epoch();
    }
  }

  void end_session(JobEntry& job_entry) {
    const auto lifeline = std::move(job_entry.lifeline);
    const auto ended = std::move(job_entry.session);
    auto* const session = dynamic_cast<DenseSession*>(ended.get());
    if (session && session->driver().timed() > kTimeToJudgePace) {
      const pb::Attempt& attempt = session->factors().attempt;
      bytes_flops_per_s_ = number_bytes(attempt.precision()) * products_per_entry(attempt.dtype()) *
                           session->driver().timed_flops() / session->driver().timed().count();
    }
  }

  wire::SurvivingState fence(const wire::Fence& request) {
    lifeline_ = restart_after_crash();
    const auto job_entry = entry_of(request.job_id());
    job_entry->enter(request.epoch());
    retire_others(request);
    send_guests_away(request.epoch(), request.factors(), request.job_id());
    const auto permit = job_entry->changing_session.acquire();
    job_entry->enter(request.epoch());
    end_session(*job_entry);

    wire::SurvivingState surviving;
    surviving.set_incarnation(incarnation_);
    job_entry->place = request.place();
    for (const Crash& crash : crashes_during(request.place())) {
      wire::Crash& told = *surviving.add_crashes();
      told.set_epoch(crash.epoch), told.set_was_alone(crash.was_alone);
    }
    surviving.set_bytes_flops_per_s(bytes_flops_per_s_);
    surviving.set_paused_share(pause_meter_.pauses().share);
    const numeric::KernelChoice& kernels = numeric::kernels_in_use();
    surviving.set_rounding(kernels.rounding);
    surviving.set_can_split(kernels.split);
    surviving.set_gains_from_splitting(kernels.gains_from_splitting());
    const auto entry = factor_cache_.all().find(request.factors());
    if (entry == factor_cache_.all().end()) return surviving;
    if (entry->second->attempt.rounding_changes() != request.rounding_changes()) {
      factor_cache_.drop_if_idle(request.factors());
      return surviving;
    }
    job_entry->factors = request.factors();
    entry->second->describe(request, surviving);
    return surviving;
  }

  wire::Prepared prepare(const wire::Prepare& plan) {
    check(plan);
    wire::Prepared prepared;
    begin_session(plan, [&](std::shared_ptr<Factors> factors, Timeline& timeline) {
      factors->warm = warm_.take();
      auto session = std::make_unique<DenseSession>(services_, std::move(factors), plan, timeline, turns_);
      prepared = session->prepared();
      return session;
    });
    return prepared;
  }

  // The news of a pause may be lost, and a worker that got its tiles during a load case has had none.
  bool may_be_set_aside(const HeldFactors& factors, const std::string& newcomer) const {
    const auto* const dense = dynamic_cast<const Factors*>(&factors);
    if (!dense || dense->in_use || dense->set_aside || dense->job_id == newcomer) return false;
    const auto user = job_entries_.find(dense->job_id);
    return dense->attempt.reused_factors() ||
           (user != job_entries_.end() && user->second->ended && !user->second->solved);
  }

  void look_for_jobs_set_aside(const std::string& newcomer) {
    const auto is_in_doubt = [&](const auto& entry) { return may_be_set_aside(*entry.second, newcomer); };
    if (std::ranges::none_of(factor_cache_.all(), is_in_doubt)) return;
    std::vector<pb::Job> paused;
    std::ignore = race({[&] { paused = services_.jobs.paused().value(); }, [] { sleep_for(kTimeToLookUp); }});
    for (const pb::Job& job : paused) {
      const auto cause = job.pause().cause();
      const bool keeps_tiles = cause == pb::Pause::LOST_COORDINATORS || cause == pb::Pause::REPEATED_FAILURE;
      if (!keeps_tiles || job.attempts().empty()) continue;
      const pb::Attempt& attempt = *job.attempts().rbegin();
      const auto entry = factor_cache_.all().find(attempt.factors());
      if (entry == factor_cache_.all().end() || !is_in_doubt(*entry)) continue;
      auto& factors = dynamic_cast<Factors&>(*entry->second);
      if (factors.attempt.rounding_changes() != attempt.rounding_changes()) continue;
      factors.set_aside = true;
      factors.job_id = job.id();
      factors.attempt_number = attempt_number(job);
    }
  }

  std::set<FactorsId> running_factors() const {
    std::set<FactorsId> running;
    for (const auto& [job_id, other] : job_entries_) {
      if (!other->ended && other->factors) running.insert(*other->factors);
    }
    return running;
  }

  // A job that was set aside may be back by the end of its eviction, so the room is counted again.
  auto take_factors(const auto& plan) {
    if (is_guest(plan.epoch()) && are_promised(plan.attempt().factors()))
      throw Failure(error(Code::fenced, "a job is about to use the factors"));
    look_for_jobs_set_aside(plan.job_id());
    send_guests_away(plan.epoch(), plan.attempt().factors(), plan.job_id());
    for (;;) {
      const auto factors = factor_cache_.take(plan);
      services_.models.make_way();
      const bool is_crowded =
          double(factor_cache_.planned_bytes()) > kMostWithGuests * double(services_.directory.self().memory);
      if (!is_guest(plan.epoch()) && is_crowded && send_guests_away(plan.epoch(), {}, plan.job_id()))
        continue;
      const auto evicted = factor_cache_.next_to_evict();
      if (!evicted) return factors;
      save_and_drop_tiles(services_, *evicted);
    }
  }

  // Its coordinator repeats it if the connection breaks.
  static bool may_come_twice(const wire::PrepareLowRank&) { return true; }
  static bool may_come_twice(const wire::Prepare&) { return false; }

  void begin_session(const auto& plan, const auto& make) {
    const auto job_entry = entry_of(plan.job_id());
    const auto permit = job_entry->changing_session.acquire();
    job_entry->enter(plan.epoch());
    if (may_come_twice(plan) && job_entry->session && job_entry->planned == plan.epoch()) return;
    end_session(*job_entry);
    job_entry->factors = plan.attempt().factors();

    // Saving and restoring snapshots takes a while, and must not hold up a later epoch.
    const auto until_fenced = [&] {
      job_entry->entered.wait([&] { return job_entry->epoch != plan.epoch(); });
      throw Failure(error(Code::fenced, "epoch {} has ended", plan.epoch()));
    };
    const auto lifeline = restart_after_crash(job_entry->place, plan.epoch());
    race({[&] { job_entry->session = make(take_factors(plan), job_entry->timeline); }, until_fenced}).value();
    job_entry->lifeline = lifeline;
    job_entry->heard = now();
    job_entry->planned = plan.epoch();
    job_entry->entered.notify();
  }

  // Factors grow, and messages and kernels ask nobody for room. Caches must go before either needs it.
  void watch_memory() {
    MemoryLedger& ledger = services_.memory;
    for (bool is_busy = false;;) {
      sleep_for(is_busy || ledger.unlisted() > 0 ? kMemoryGlance : kIdleMemoryGlance);
      is_busy = factor_cache_.settle();
      ledger.audit();
    }
  }

  static bool has_orphaned_session(const JobEntry& job_entry) {
    const bool may_be_taken_back =
        !is_guest(job_entry.epoch) && dynamic_cast<const low_rank::Session*>(job_entry.session.get());
    return job_entry.session && now() - job_entry.heard > (may_be_taken_back ? kLowRankOrphaned : kOrphaned);
  }

  void tidy() {
    for (;;) {
      sleep_for(kTidyInterval);
      std::multimap<Instant, std::string, std::greater<>> ended;
      for (const auto& [job_id, job_entry] : std::map(job_entries_)) {
        const bool is_gone =
            is_guest(job_entry->epoch) && !job_entry->session && now() - job_entry->heard > kOrphaned;
        if (is_gone) job_entries_.erase(job_id);
        if (job_entry->ended && !is_guest(job_entry->epoch)) ended.emplace(job_entry->heard, job_id);
        if (!has_orphaned_session(*job_entry)) continue;
        const auto permit = job_entry->changing_session.acquire();
        if (has_orphaned_session(*job_entry)) end_session(*job_entry);
      }
      for (const auto& [heard, job_id] : ended | std::views::drop(kEndedJobsKept)) {
        if (job_entries_.at(job_id)->ended) job_entries_.erase(job_id);
      }
      const auto is_quiet = [](const auto& entry) { return now() - entry.second->heard > kOrphaned; };
      if (std::ranges::all_of(job_entries_, is_quiet)) lifeline_.reset();
      factor_cache_.drop_unwanted(now() -
                                  std::max(Seconds(services_.settings.cache_retention_s), kLongestOutage));
    }
  }

  const Services services_;
  const std::uint64_t incarnation_ = services_.runtime.random();
  LinkTester link_tester_{services_};
  FactorCache factor_cache_{services_.directory.self().threads, services_.memory,
                            [this] { return running_factors(); }};
  WarmMemory warm_{services_.runtime, services_.memory};
  scheduler::PauseMeter pause_meter_{services_.runtime, services_.settings};
  ThreadScheduler turns_;
  JobEntries job_entries_;
  // Sessions wait as they end, and meanwhile the ledger may ask which jobs run.
  const std::shared_ptr<void> entries_end_{nullptr, [this](void*) { std::exchange(job_entries_, {}); }};
  std::shared_ptr<void>
      lifeline_;  // from a fence until all jobs have long been quiet, so between attempts too
  double bytes_flops_per_s_ = 0;
  Scope scope_;
  SessionRequests session_requests_{services_, job_entries_};
  std::vector<Rpc::Registration> registrations_;
};

Worker::Worker(Services services) : state_(std::make_unique<State>(services)) {}
Worker::~Worker() = default;

void Worker::expect(Bytes matrix_size) { state_->expect(matrix_size); }

Bytes Worker::factor_bytes() const { return state_->factor_bytes(); }

void Worker::release(const std::string& job_id, Epoch epoch, bool keep_tiles) {
  state_->release(job_id, epoch, keep_tiles);
}

void Worker::inspect(const std::function<void(const HeldFactors&, Epoch)>& visit) const {
  state_->inspect(visit);
}

}  // namespace farsolve::job
