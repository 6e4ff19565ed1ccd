#include "control/voter/seed_choice.hpp"

#include <algorithm>
#include <set>
#include <vector>

namespace farsolve::control {
namespace {

void drop_outvoted(Databases& databases, std::int64_t revision) {
  std::map<std::uint64_t, std::vector<int>> backers;
  std::size_t most = 0;
  for (const auto& [voter, facts] : databases) {
    if (!facts.contents().contains(revision)) continue;
    std::vector<int>& alike = backers[facts.contents().at(revision)];
    alike.push_back(voter);
    most = std::max(most, alike.size());
  }
  for (const auto& [contents, alike] : backers) {
    if (alike.size() == most) continue;
    for (const int voter : alike) databases.erase(voter);
  }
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

std::optional<int> choose_seed(const Databases& candidates) {
  Databases sound = candidates;
  std::set<std::int64_t> revisions;
  for (const auto& [voter, facts] : candidates) revisions.insert(facts.revision());
  // Fewer have the later revisions, so the unsound must be out of the vote by then.
  for (const std::int64_t revision : revisions) drop_outvoted(sound, revision);
  if (sound.empty()) return std::nullopt;
  return std::ranges::max_element(sound, {}, freshness)->first;
}

}  // namespace farsolve::control
