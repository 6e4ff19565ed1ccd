#include "control/voter/seed_choice.hpp"

#include <algorithm>
#include <set>
#include <vector>

namespace farsolve::control {
namespace {

void drop_outvoted(Databases& databases, std::int64_t revision, std::size_t voters) {
  std::map<std::uint64_t, std::vector<int>> backers;
  std::size_t all = 0;
  for (const auto& [voter, facts] : databases) {
    if (facts.contents().contains(revision)) backers[facts.contents().at(revision)].push_back(voter), ++all;
  }
  for (const auto& [contents, alike] : backers) {
    if (alike.size() == all || (2 * alike.size() >= voters && 2 * alike.size() > all)) continue;
    for (const int voter : alike) databases.erase(voter);
  }
}

// Sound databases end within moments of each other, and keep minutes of history. So one that shares no
// revision with more than a minority of the voters is old, or is damaged where it counts its revisions.
bool stands_apart(const pb::DatabaseFacts& own, const Databases& all, std::size_t voters) {
  const auto is_unlike = [&](const auto& other) {
    return !other.second.contents().empty() && !own.contents().contains(other.second.revision()) &&
           !other.second.contents().contains(own.revision());
  };
  const std::size_t unlike = std::ranges::count_if(all, is_unlike);
  return 2 * unlike >= voters && 2 * unlike > all.size();
}

auto freshness(const Databases::value_type& each) {
  return std::pair(each.second.charter().number(), each.second.revision());
}

}  // namespace

Databases candidates_among(const Databases& databases) {
  Databases candidates = databases;
  std::erase_if(candidates, [](const auto& each) { return each.second.revision() == 0; });
  if (candidates.empty()) return {};
  const auto latest = std::ranges::max_element(candidates, {}, freshness)->second.charter().token();
  std::erase_if(candidates, [&](const auto& each) { return each.second.charter().token() != latest; });
  return candidates;
}

Databases sound_among(const Databases& candidates, std::size_t voters) {
  Databases sound = candidates;
  std::erase_if(sound, [&](const auto& each) { return stands_apart(each.second, candidates, voters); });
  std::set<std::int64_t> revisions;
  for (const auto& [voter, facts] : candidates) revisions.insert(facts.revision());
  // Fewer have the later revisions, so the unsound must be out of the vote by then.
  for (const std::int64_t revision : revisions) drop_outvoted(sound, revision, voters);
  return sound;
}

std::optional<int> choose_seed(const Databases& candidates, std::size_t voters) {
  const Databases sound = sound_among(candidates, voters);
  if (sound.empty()) return std::nullopt;
  return std::ranges::max_element(sound, {}, freshness)->first;
}

bool may_found(const Databases& answers, const Databases& candidates, std::size_t voters) {
  const auto has_room_for = [](const pb::DatabaseFacts& facts, std::int64_t size) {
    return !facts.has_largest_seed() || facts.largest_seed() >= size;
  };
  const auto is_unread = [&](const auto& each) {
    return each.second.revision() == 0 && each.second.size() > 0 &&
           !has_room_for(each.second, each.second.size());
  };
  if (std::ranges::any_of(answers, is_unread) && 2 * sound_among(candidates, voters).size() < voters)
    return false;
  const auto seed = choose_seed(candidates, voters);
  const auto can_start = [&](const auto& each) {
    return !seed || has_room_for(each.second, candidates.at(*seed).size());
  };
  return 2 * std::size_t(std::ranges::count_if(answers, can_start)) > voters;
}

}  // namespace farsolve::control
