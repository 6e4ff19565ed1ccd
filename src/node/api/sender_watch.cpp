#include "node/api/sender_watch.hpp"

#include <algorithm>
#include <cmath>

#include "core/runtime/fiber.hpp"

namespace farsolve::node {
namespace {

constexpr Seconds kFading{30}, kTimeout{0.5};
constexpr double kQuestionsPerSecond = 256;  // on one job
constexpr std::size_t kMostJobs = 1024;

double faded(double bytes, Seconds age) { return bytes * std::exp(-age / kFading); }

}  // namespace

std::optional<Seconds> SenderWatch::Pace::time_left(double fraction) const {
  if (!(fraction > 0 && bytes_per_s > 0)) return std::nullopt;
  return Seconds(bytes * (1 - fraction) / fraction / bytes_per_s);
}

void SenderWatch::Heard::advance(Instant now) {
  recent_bytes = faded(recent_bytes, now - std::exchange(last, now));
}

SenderWatch::SenderWatch(Runtime& runtime, Rpc& rpc, const Directory& directory, Seconds memory)
    : runtime_(runtime), rpc_(rpc), directory_(directory), memory_(memory) {
  service_ = rpc.serve<pb::AskHeardOfSenders, pb::HeardOfSenders>(
      [this](const auto& question, Buffer) { return With{recall(question.job_id())}; });
}

std::shared_ptr<void> SenderWatch::hear(const std::string& id, bool is_part) {
  const Instant now = runtime_.now();
  if (!heard_.contains(id)) {
    const auto last_heard = [&](const auto& entry) {
      return entry.second.under_way > 0 ? now : entry.second.last;
    };
    std::erase_if(heard_, [&](const auto& entry) { return now - last_heard(entry) > memory_; });
    if (heard_.size() >= kMostJobs) {
      const auto oldest = std::ranges::min_element(heard_, {}, last_heard);
      if (oldest->second.under_way == 0) heard_.erase(oldest);
    }
  }
  const auto entry = heard_.try_emplace(id, Heard{now, now}).first;
  ++entry->second.under_way, entry->second.parts_under_way += is_part;
  return {nullptr, [this, entry, is_part](void*) {
            Heard& heard = entry->second;
            heard.advance(runtime_.now());
            heard.parts_under_way -= is_part;
            if (--heard.under_way == 0 && !heard.has_succeeded) heard_.erase(entry);
          }};
}

void SenderWatch::count(const std::string& id, Bytes body, bool is_part) {
  Heard& heard = heard_.at(id);
  heard.advance(runtime_.now());
  heard.has_succeeded = true, heard.bytes += double(body), heard.recent_bytes += double(body);
  if (is_part) heard.last_part = heard.last;
}

pb::HeardOfSenders SenderWatch::recall(const std::string& id) const {
  const Instant now = runtime_.now();
  const bool is_known = heard_.contains(id);
  const Heard heard = is_known ? heard_.at(id) : Heard{now, started_at_};
  pb::HeardOfSenders reply;
  reply.set_silent_s(heard.under_way > 0 ? 0 : Seconds(now - heard.last).count());
  if (const auto last = heard.parts_under_way > 0 ? now : heard.last_part)
    reply.set_parts_silent_s(Seconds(now - *last).count());
  reply.set_age_s(Seconds(now - heard.first).count());
  reply.set_bytes(heard.bytes);
  reply.set_recent_bytes(faded(heard.recent_bytes, now - heard.last));
  return reply;
}

SenderWatch::Pace SenderWatch::pace_of(const std::string& id) {
  std::vector<Member> workers = directory_.workers();
  std::erase_if(workers, [&](const Member& one) { return !one.live || one.name == directory_.self().name; });
  const Seconds lifetime(double(workers.size()) / kQuestionsPerSecond);
  std::erase_if(paces_, [&](const auto& entry) { return runtime_.now() - entry.second.first > lifetime; });
  if (paces_.contains(id)) return paces_.at(id).second;

  pb::AskHeardOfSenders question;
  question.set_job_id(id);
  pb::HeardOfSenders all = recall(id);
  for_each_index(std::ssize(workers), std::max<Index>(1, std::ssize(workers)), [&](Index i) {
    const auto reply = rpc_.call<pb::HeardOfSenders>(workers[i].address, question, kTimeout);
    if (!reply) return;
    const pb::HeardOfSenders& one = reply->message;
    all.set_silent_s(std::min(all.silent_s(), one.silent_s()));
    all.set_age_s(std::max(all.age_s(), one.age_s()));
    all.set_bytes(all.bytes() + one.bytes());
    all.set_recent_bytes(all.recent_bytes() + one.recent_bytes());
  }).value();
  // At a steady rate, the recent bytes are those of so many seconds.
  const double window_s = kFading.count() * (1 - faded(1, Seconds(all.age_s())));
  const Pace pace{Seconds(all.silent_s()), all.bytes(), window_s > 0 ? all.recent_bytes() / window_s : 0};
  paces_[id] = {runtime_.now(), pace};
  return pace;
}

}  // namespace farsolve::node
