#include "control/fair_queue.hpp"

#include <algorithm>
#include <map>
#include <tuple>

#include "control/keys.hpp"
#include "farsolve/control.pb.h"

namespace farsolve::control {
namespace {

std::string reason_for(Index jobs_ahead) {
  if (jobs_ahead == 0) return "Next to start.";
  if (jobs_ahead == 1) return "Waiting for 1 job ahead of it.";
  return fmt::format("Waiting for {} jobs ahead of it; users take turns.", jobs_ahead);
}

}  // namespace

std::vector<QueuePlace> fair_order(std::vector<Entry> queued, const std::vector<Entry>& served) {
  struct User {
    Revision last_served = 0;
    Revision first_waiting = 0;
    Index turns = 0;
  };
  std::map<std::string, User> users;
  for (const Entry& entry : served) users[kServed.name(entry)].last_served = entry.modified;

  // Running jobs make up turn 0, and every user's k-th waiting job turn k.
  std::multimap<std::tuple<Index, Revision, Revision>, QueuePlace> by_turn;
  std::ranges::stable_sort(queued, {}, &Entry::created);
  for (const Entry& entry : queued) {
    const auto summary = decode<pb::JobSummary>(entry);
    User& user = users[summary.user()];
    const QueuePlace place{.id = kQueue.name(entry),
                           .user = summary.user(),
                           .running = summary.state() == pb::RUNNING,
                           .queued = entry.created,
                           .user_served = user.last_served,
                           .outline = summary.outline()};
    if (place.running) {
      by_turn.emplace(std::tuple(0, 0, entry.created), place);
      continue;
    }
    if (++user.turns == 1) user.first_waiting = entry.created;
    by_turn.emplace(std::tuple(user.turns, user.last_served, user.first_waiting), place);
  }

  std::vector<QueuePlace> places;
  for (auto& [turn, place] : by_turn) {
    place.position = std::ssize(places);
    if (!place.running) place.reason = reason_for(place.position);
    places.push_back(std::move(place));
  }
  return places;
}

std::vector<Upload> fair_uploads(std::vector<Entry> uploads, const std::vector<Entry>& queued,
                                 const std::vector<Entry>& served) {
  std::map<std::string, Index> jobs;
  std::map<std::string, Revision> last_served;
  for (const Entry& entry : queued) ++jobs[decode<pb::JobSummary>(entry).user()];
  for (const Entry& entry : served) last_served[kServed.name(entry)] = entry.modified;

  std::multimap<std::pair<Index, Revision>, Upload> by_turn;
  std::ranges::sort(uploads, {}, &Entry::created);
  for (const Entry& entry : uploads) {
    const auto summary = decode<pb::JobSummary>(entry);
    by_turn.emplace(std::pair(jobs[summary.user()]++, last_served[summary.user()]),
                    Upload{kUploads.name(entry), entry.modified, summary.claim()});
  }
  std::vector<Upload> ordered;
  for (auto& [turn, upload] : by_turn) ordered.push_back(std::move(upload));
  return ordered;
}

}  // namespace farsolve::control
