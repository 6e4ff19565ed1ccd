#include "control/dispatcher.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>

#include "core/probe.hpp"

namespace farsolve::control {
namespace {

// Only the coordinator polls, and only its nearest voter. Unlike a watch, a poll cannot miss anything.
constexpr Seconds kIdlePoll{0.05};
constexpr Seconds kBusyPoll{0.2};
constexpr Seconds kPauseAfterOutage{0.2};
constexpr Seconds kPauseAfterError{5};
constexpr Seconds kTimeToTidyUp{30};
constexpr Index kErrorsThatFailAJob = 3;

}  // namespace

Dispatcher::Dispatcher(Runtime& runtime, JobTable& jobs, Membership& membership, const Settings& settings,
                       RunJob run_job)
    : jobs_(jobs),
      membership_(membership),
      upload_expiry_(settings.upload_expiry_s),
      run_job_(std::move(run_job)),
      scope_(runtime) {
  scope_.spawn([this] {
    membership_.stand_for_coordinator([this] {
      race({[this] { serve_queue(); }, [this] { expire_uploads(); }}).value();
    });
  });
}

void Dispatcher::serve_queue() {
  std::string ended;                      // a hint may still list it
  auto freshness = Freshness::confirmed;  // at first, so as not to overlook a predecessor's running job
  for (;;) {
    auto queue = jobs_.queue(freshness);
    if (queue) {
      freshness = Freshness::hint;
      std::erase_if(queue.value(), [&](const QueuePlace& place) { return place.id == ended; });
    }
    if (!queue || queue->empty() || !membership_.quorum().check()) {
      sleep_for(kIdlePoll);
    } else if (see_through(queue->front().id)) {
      ended = queue->front().id;
    }
  }
}

bool Dispatcher::see_through(const std::string& job_id) {
  bool ended = false;
  const auto run = [&] {
    run_until_ended(job_id);
    ended = true;
  };
  race({run, [&] { ended = wait_until_unwanted(job_id); }}).value();
  return ended;
}

void Dispatcher::run_until_ended(const std::string& job_id) {
  for (Index errors = 0;;) {
    const Status outcome = run_job_(job_id);
    const auto job = jobs_.get(job_id);
    if (job ? has_ended(job->state()) : job.error().code == Code::not_found) return;

    probe("control.job_resumed");
    const Error cause =
        outcome ? error(Code::failed, "The job stopped without an outcome.") : outcome.error();
    spdlog::warn("Job {} was interrupted: {}", job_id, cause.message);
    const bool passing = !job || cause.code == Code::unavailable || cause.code == Code::fenced;
    if (!passing && ++errors >= kErrorsThatFailAJob && give_up(job.value(), cause)) return;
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
    sleep_for(kBusyPoll);
    const Quorum quorum = membership_.quorum();
    if (quorum.etcd_answers && !quorum.check()) {
      probe("control.job_paused");
      return false;
    }
    const auto queue = jobs_.queue();
    if (!queue || std::ranges::count(queue.value(), job_id, &QueuePlace::id) > 0) continue;
    const auto job = jobs_.get(job_id);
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
      if (now() - since >= upload_expiry_ && jobs_.expire(upload)) probe("control.upload_expired");
    }
  }
}

}  // namespace farsolve::control
