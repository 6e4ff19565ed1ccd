#include "control/jobs/dispatcher.hpp"

#include <algorithm>
#include <map>

#include "core/probe.hpp"
#include "core/repeated_field.hpp"
#include "core/runtime/log.hpp"

namespace farsolve::control {
namespace {

// Only the coordinator polls, and only its nearest voter. Unlike a watch, a poll cannot miss anything.
constexpr Seconds kPoll{0.4};
// After news of a change, until the voter has surely applied it.
constexpr Seconds kEagerPoll{0.03};
constexpr Seconds kEagerFor{0.5};
constexpr Seconds kPauseAfterOutage{0.2};
constexpr Seconds kPauseAfterError{5};
constexpr Seconds kTimeToTidyUp{30};
constexpr Seconds kTimeoutToStop{1};
constexpr Index kErrorsThatFailAJob = 3;

// As the queue will show it, once its start has been written.
void show_as_running(QueuePlace& place, const Allocation& allocation) {
  place.running = true;
  place.free_since = 0;
  place.follows = false;
  pb::Job& outline = place.outline;
  assign(outline.mutable_allocation(), allocation.workers);
  outline.set_panel_width(allocation.panel_width);
  allocation.method ? outline.set_reserved_for(*allocation.method) : outline.clear_reserved_for();
  *outline.mutable_low_rank_allocation() = allocation.low_rank;
}

}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, JobTable& jobs, Membership& membership, const Settings& settings,
                       Admit admit, RunJob run_job, BeforeExpiry before_expiry)
    : runtime_(runtime),
      jobs_(jobs),
      membership_(membership),
      upload_expiry_(settings.upload_expiry_s),
      admit_(std::move(admit)),
      run_job_(std::move(run_job)),
      before_expiry_(std::move(before_expiry)),
      scope_(runtime) {
  scope_.spawn([this] {
    membership_.stand_for_coordinator([this] {
      race({[this] { serve_queue(); }, [this] { expire_uploads(); }}).value();
    });
  });
  scope_.spawn([this] {
    for (;; sleep_for(kPauseAfterOutage)) {
      let_go_.wait([this] { return !survived_.empty(); });
      if (membership_.quorum().check()) report_survivals();
    }
  });
}

void Dispatcher::stop() {
  scope_.cancel();
  scope_.join();
  std::ignore = race({[this] { report_survivals(); }, [] { sleep_for(kTimeoutToStop); }});
}

// Losing the role or the quorum looks like a crash in a job's record, until this has been written.
void Dispatcher::report_survivals() {
  for (const std::string& job_id : std::set(survived_)) {
    if (survived_.contains(job_id) && jobs_.report_survival(job_id, membership_.self().name))
      survived_.erase(job_id);
  }
}

void Dispatcher::expect_change(const std::string& queued) {
  if (!queued.empty() && membership_.quorum().coordinator == membership_.self().name)
    newcomers_.insert(queued);
  eager_until_ = runtime_.now() + kEagerFor;
  ++news_;
  told_.notify();
}

void Dispatcher::serve_queue() {
  Active active;
  std::set<std::string> ended;  // a hint may still list them
  Scope runs;
  const auto start = [&](const Admission& admission) {
    runs.spawn([&, admission] {
      if (see_through(admission)) ended.insert(admission.job_id);
      active.erase(admission.job_id);
      expect_change();
    });
  };
  auto freshness = Freshness::confirmed;  // at first, so as not to overlook a predecessor's running jobs
  for (;;) {
    const Index news = news_;
    auto queue = jobs_.queue(freshness, std::exchange(newcomers_, {}));
    if (queue && membership_.quorum().check()) {
      freshness = Freshness::hint;
      listed_.clear();
      for (const QueuePlace& place : queue.value()) listed_.insert(place.id);
      ++looks_, looked_.notify();
      std::erase_if(ended, [&](const std::string& id) { return !listed_.contains(id); });
      std::erase_if(queue.value(), [&](const QueuePlace& place) { return ended.contains(place.id); });
      const std::vector<Admission> admitted = admit_all(std::move(queue).value(), active);
      std::ranges::for_each(admitted, start);
      if (std::ssize(admitted) >= kMostJobsInAWrite) continue;
    }
    told_.wait_for(now() < eager_until_ ? kEagerPoll : kPoll, [&] { return news_ > news; });
  }
}

// The invariant: `admit_` is shown every active job as running, on its allocation. The queue lags behind a
// start, and forgets a cancelled job before its workers have let go of it.
std::vector<Admission> Dispatcher::admit_all(std::vector<QueuePlace> queue, Active& active) const {
  std::vector<Admission> admitted;
  for (const QueuePlace& place : queue) {
    if (place.running && active.insert_or_assign(place.id, place).second) admitted.push_back({place.id});
  }
  while (std::ssize(admitted) < kMostJobsInAWrite) {
    std::erase_if(queue, [&](const QueuePlace& place) { return place.running || active.contains(place.id); });
    for (const auto& [id, place] : active) queue.push_back(place);
    std::ranges::rotate(queue, queue.end() - std::ssize(active));
    std::ranges::stable_sort(queue.begin(), queue.begin() + std::ssize(active), {}, &QueuePlace::queued);
    require(std::ranges::count(queue, true, &QueuePlace::running) == std::ssize(active),
            "the running jobs are the active ones");

    const std::optional<Admission> next = admit_(queue);
    if (!next) break;
    const auto [entry, is_new] =
        active.emplace(next->job_id, *std::ranges::find(queue, next->job_id, &QueuePlace::id));
    require(is_new, "only a waiting job is admitted");
    show_as_running(entry->second, next->allocation);
    admitted.push_back(*next);
  }
  return admitted;
}

bool Dispatcher::see_through(const Admission& admission) {
  bool ended = false;
  survived_.erase(admission.job_id);
  const std::shared_ptr<void> let_go(nullptr, [&](void*) {
    if (!ended) survived_.insert(admission.job_id), let_go_.notify();
  });
  const auto run = [&] { ended = run_until_ended_or_paused(admission); };
  const Status outcome = race({run, [&] { ended = wait_until_unwanted(admission.job_id); }});
  return outcome && ended;
}

bool Dispatcher::run_until_ended_or_paused(const Admission& admission) {
  const std::string& job_id = admission.job_id;
  for (Index errors = 0;;) {
    const Status outcome = run_job_(admission);
    // An ending is for ever, so a hint will do, and the next job starts sooner.
    if (const auto hint = outcome ? jobs_.peek(job_id) : outcome.error(); hint && has_ended(hint->state()))
      return true;
    const auto job = jobs_.get(job_id);
    if (job ? has_ended(job->state()) : job.error().code == Code::not_found) return true;
    if (job && (is_paused(job.value()) || waits_for_allocation(job.value()))) return false;
    if (job && job->state() == pb::UPLOADING) return false;  // its id has come free

    probe("control.job_resumed");
    const Error cause =
        outcome ? error(Code::failed, "The job stopped without an outcome.") : outcome.error();
    JobLog{job_id}.warn("Interrupted: {}", cause.message);
    const bool passing = !job || cause.code == Code::unavailable || cause.code == Code::fenced;
    if (!passing && ++errors >= kErrorsThatFailAJob && give_up(job.value(), cause)) return true;
    do {
      sleep_for(passing ? kPauseAfterOutage : kPauseAfterError);
    } while (!membership_.quorum().check());
  }
}

// So that one hopeless job cannot hold up the queue for ever.
Status Dispatcher::give_up(const pb::Job& seen, const Error& cause) {
  probe("control.job_given_up");
  const auto fail = [&](pb::Job& job) -> Status {
    const bool others = job.state() == pb::RUNNING && job.coordinator() != membership_.self().name;
    if (others || job.epoch() != seen.epoch()) return error(Code::fenced, "Another coordinator has the job.");
    job.set_state(pb::FAILED);
    job.set_reason(cause.message);
    return {};
  };
  return capture([&] { jobs_.update(seen.id(), fail).value(); });
}

bool Dispatcher::wait_until_unwanted(const std::string& job_id) {
  for (;;) {
    looked_.wait_for(kPoll, [this, before = looks_] { return looks_ > before; });
    const Quorum quorum = membership_.quorum();
    if (quorum.etcd_answers && !quorum.check()) {
      probe("control.job_paused");
      return false;
    }
    if (listed_.contains(job_id)) continue;
    const auto job = jobs_.peek(job_id);
    if (!job || !has_ended(job->state())) continue;
    if (job->state() == pb::SOLVED || job->state() == pb::FAILED) sleep_for(kTimeToTidyUp);  // its own doing
    probe("control.job_stopped");
    return true;
  }
}

// Ages are counted on this worker's own clock, so a new coordinator starts them afresh.
void Dispatcher::expire_uploads() {
  std::map<Revision, Instant> first_seen;  // a revision touches one upload only
  for (;; sleep_for(std::min(upload_expiry_ / 4, Seconds(30)))) {
    const auto uploads = jobs_.uploads();
    if (!uploads || !membership_.quorum().check()) {
      first_seen.clear();  // nobody could touch anything
      continue;
    }
    const auto earlier = std::exchange(first_seen, {});
    for (const Upload& upload : uploads.value()) {
      const Instant since = earlier.contains(upload.touched) ? earlier.at(upload.touched) : now();
      first_seen[upload.touched] = since;
      if (now() - since < upload_expiry_ || !before_expiry_(upload, now() - since)) continue;
      if (jobs_.expire(upload)) probe("control.upload_expired");
    }
  }
}

}  // namespace farsolve::control
