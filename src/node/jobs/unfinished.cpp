#include "node/jobs/unfinished.hpp"

#include <set>
#include <utility>

#include "farsolve/node.pb.h"

namespace farsolve::node {
namespace {

constexpr Index kJobsPerPeek = 64;
constexpr Seconds kLeastRefreshInterval{2};
constexpr double kRefreshesPerSecond = 8;  // by all workers together
constexpr Seconds kNewsLasts{0.5};         // until the nearest voter knows

}  // namespace

UnfinishedJobs::UnfinishedJobs(Runtime& runtime, Rpc& rpc, const Directory& directory,
                               control::JobTable& table)
    : rpc_(rpc), directory_(directory), table_(table), scope_(runtime) {
  announcements_ = rpc.listen<pb::JobNews>([this, &runtime](const Address&, const pb::JobNews& news, Buffer) {
    note(news.job());
    std::erase_if(announced_at_,
                  [&](const auto& entry) { return runtime.now() - entry.second > kNewsLasts; });
    announced_at_[news.job().id()] = runtime.now();
    announced_.notify();
  });
  records_ = rpc.listen<pb::JobOnRecord>([this](const Address&, const pb::JobOnRecord& news, Buffer) {
    note_on_record(news.id(), news.input_digest());
  });
  scope_.spawn([this] {
    for (;; refresh())
      sleep_for(
          std::max(kLeastRefreshInterval, Seconds(std::ssize(directory_.workers()) / kRefreshesPerSecond)));
  });
}

void UnfinishedJobs::note(const pb::Job& job) {
  const bool unbound =
      job.state() == pb::UPLOADING && jobs_.contains(job.id()) && jobs_[job.id()].has_provisional();
  if (control::has_ended(job.state()) || unbound) {
    jobs_.erase(job.id());
  } else if (job.state() != pb::UPLOADING) {
    const pb::Job before = std::exchange(jobs_[job.id()], job);
    jobs_[job.id()].clear_shared_with();  // an unshare would not reach this memory
    // The table hears of the record last, or never if the quorum goes.
    if (before.recorded_state() == pb::QUEUED) note_on_record(job.id(), before.input_digest());
  }
}

void UnfinishedJobs::note_on_record(const std::string& id, const std::string& input_digest) {
  const auto known = jobs_.find(id);
  if (known == jobs_.end() || known->second.input_digest() != input_digest) return;
  if (!known->second.has_provisional()) known->second.set_recorded_state(pb::QUEUED);
}

void UnfinishedJobs::announce_on_record(const pb::Job& job) {
  note_on_record(job.id(), job.input_digest());
  pb::JobOnRecord news;
  news.set_id(job.id());
  news.set_input_digest(job.input_digest());
  for (const Member& worker : directory_.workers()) {
    if (worker.live) rpc_.tell(worker.address, news, {}, Priority::urgent);
  }
}

void UnfinishedJobs::announce(const pb::Job& job) {
  note(job);
  pb::JobNews news;
  *news.mutable_job() = job;
  for (const Member& worker : directory_.workers()) {
    if (worker.live) rpc_.tell(worker.address, news, {}, Priority::urgent);
  }
}

bool UnfinishedJobs::wait_for_news(const std::string& id, Seconds timeout) {
  return announced_.wait_for(timeout, [&, since = now() - kNewsLasts] {
    return announced_at_.contains(id) && announced_at_.at(id) > since;
  });
}

bool UnfinishedJobs::wait_for_ending(const std::string& id, Seconds timeout) {
  return announced_.wait_for(timeout, [&] { return !jobs_.contains(id); });
}

bool UnfinishedJobs::is_on_record(const pb::Job& job) const {
  const auto known = jobs_.find(job.id());
  return !control::has_ended(job.state()) && known != jobs_.end() &&
         known->second.input_digest() == job.input_digest() && known->second.recorded_state() == pb::QUEUED;
}

std::optional<pb::Job> UnfinishedJobs::last_known(const std::string& id) {
  if (const auto hint = table_.peek_without_quorum(id)) note(hint.value());
  return jobs_.contains(id) ? std::optional(jobs_.at(id)) : std::nullopt;
}

void UnfinishedJobs::refresh() {
  const auto queue = table_.queue();
  if (!queue) return;
  std::set<std::string> changed;
  for (const auto& [id, job] : jobs_) changed.insert(id);
  for (const control::QueuePlace& place : queue.value()) {
    // A job is announced before it is on record, and is shown as acknowledged only once it is.
    const bool still_queued = !place.running && changed.erase(place.id) > 0;
    if (!still_queued || jobs_.at(place.id).recorded_state() == pb::UPLOADING) changed.insert(place.id);
  }
  const std::vector ids(changed.begin(), changed.end());
  std::ignore = for_each_index(std::ssize(ids), kJobsPerPeek, [&](Index i) {
    if (const auto hint = table_.peek(ids[i])) note(hint.value());
  });
}

}  // namespace farsolve::node
