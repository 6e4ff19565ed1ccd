#include "control/jobs/fair_queue.hpp"

#include <algorithm>
#include <map>

#include "control/etcd/keys.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

constexpr Index kMostErased = 32;  // etcd limits the size of a transaction

struct User {
  std::vector<Revision> ends;  // the latest first
  Index unfinished = 0;        // uploads too
  Index ahead = 0;             // of the job that is being placed
};

// A user's first job takes over from the last but one that ended, and the second from the last.
Revision free_since(const User& user) {
  const Index predecessor = kPlacesPerUser - 1 - user.ahead;
  if (predecessor < 0) return QueuePlace::kNotYet;
  return predecessor < std::ssize(user.ends) ? user.ends[predecessor] : 0;
}

// The running jobs, then those that hold a place, then every user's third, and so on.
std::pair<Index, Revision> turn_of(const QueuePlace& place, const User& user) {
  if (place.running) return {-1, place.queued};
  if (place.has_turn()) return {0, place.turn()};
  return {user.ahead, place.queued};
}

std::string reason_for(const QueuePlace& place) {
  if (!place.has_turn())
    return "Waiting for its user's earlier jobs: while others have work, a user runs two at a time.";
  if (place.position == 0) return "Next to start.";
  return fmt::format("Waiting for {} job{} ahead of it.", place.position, place.position == 1 ? "" : "s");
}

void follow(pb::Job& outline, const google::protobuf::RepeatedPtrField<std::string>& allocation,
            pb::Method method) {
  *outline.mutable_allocation() = allocation;
  if (!outline.has_reserved_for() && !outline.options().has_method() && method == pb::DENSE)
    outline.set_reserved_for(pb::DENSE);
}

QueuePlace place_of(const Entry& entry) {
  const auto summary = decode<pb::JobSummary>(entry);
  return {.id = kQueue.name(entry),
          .user = summary.user(),
          .running = summary.state() == pb::RUNNING,
          .queued = entry.created,
          .outline = summary.outline()};
}

}  // namespace

std::vector<QueuePlace> fair_order(std::vector<Entry> queued, const std::vector<Entry>& uploads,
                                   std::vector<Entry> ended) {
  std::vector<QueuePlace> places;
  std::erase_if(queued, [](const Entry& entry) { return decode<pb::JobSummary>(entry).paused(); });
  std::ranges::stable_sort(queued, {}, &Entry::created);
  std::ranges::transform(queued, std::back_inserter(places), place_of);
  std::ranges::stable_partition(places, &QueuePlace::running);

  std::map<std::string, User> users;
  for (const QueuePlace& place : places) ++users[place.user].unfinished;
  for (const Entry& entry : uploads) ++users[decode<pb::JobSummary>(entry).user()].unfinished;
  const bool in_company = users.size() > 1;

  std::map<std::string, std::pair<Revision, pb::Job>> last_solved;  // by matrix
  std::ranges::sort(ended, std::greater{}, &Entry::modified);
  for (const Entry& entry : ended) {
    const auto summary = decode<pb::JobSummary>(entry);
    users[summary.user()].ends.push_back(entry.modified);
    if (summary.state() == pb::SOLVED)
      last_solved.try_emplace(summary.outline().matrix().bucket(), entry.modified, summary.outline());
  }

  std::multimap<std::pair<Index, Revision>, QueuePlace> by_turn;
  for (QueuePlace& place : places) {
    User& user = users[place.user];
    if (!place.running) {
      place.free_since = in_company ? free_since(user) : 0;
      place.lone = user.unfinished == 1 && (user.ends.empty() || user.ends.front() < place.queued);
      const auto solved = last_solved.find(place.outline.matrix().bucket());
      place.follows = solved != last_solved.end() && solved->second.first > place.queued;
      if (const pb::Affinity& affinity = place.outline.affinity(); affinity.has_factored_by()) {
        follow(place.outline, affinity.allocation(), affinity.factored_by());
      } else if (place.follows) {
        follow(place.outline, solved->second.second.allocation(), solved->second.second.reserved_for());
      }
    }
    const auto turn = turn_of(place, user);
    ++user.ahead;
    by_turn.emplace(turn, std::move(place));
  }

  places.clear();
  for (auto& [turn, place] : by_turn) {
    place.position = std::ssize(places);
    if (!place.running) place.reason = reason_for(place);
    places.push_back(std::move(place));
  }
  return places;
}

std::vector<KeyRange> outdated(std::vector<Entry> ended) {
  std::vector<KeyRange> keys;
  std::map<std::string, Index> later;
  std::ranges::sort(ended, std::greater{}, &Entry::modified);
  for (const Entry& entry : ended) {
    if (++later[decode<pb::JobSummary>(entry).user()] > kPlacesPerUser && std::ssize(keys) < kMostErased)
      keys.push_back(KeyRange::only(entry.key));
  }
  return keys;
}

std::vector<Upload> fair_uploads(std::vector<Entry> uploads, const std::vector<Entry>& served) {
  std::map<std::string, Index> waiting;
  std::map<std::string, Revision> last_served;
  for (const Entry& entry : served) last_served[kServed.name(entry)] = entry.modified;

  std::multimap<std::pair<Index, Revision>, Upload> by_turn;
  std::ranges::sort(uploads, {}, &Entry::created);
  for (const Entry& entry : uploads) {
    const auto summary = decode<pb::JobSummary>(entry);
    const std::string& user = summary.user();
    const auto turn = holds_room(summary.claim())
                          ? std::pair(Index(-1), entry.created)
                          : std::pair(waiting[user], std::max(entry.created, last_served[user]));
    waiting[user] += summary.claim().state() == pb::Claim::WAITING;
    by_turn.emplace(turn, Upload{kUploads.name(entry), entry.modified, summary.claim()});
  }
  std::vector<Upload> ordered;
  for (auto& [turn, upload] : by_turn) ordered.push_back(std::move(upload));
  return ordered;
}

}  // namespace farsolve::control
