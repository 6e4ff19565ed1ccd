#include "control/voter/seed_choice.hpp"

#include <algorithm>

namespace farsolve::control {
namespace {

bool is_outvoted(const pb::DatabaseFacts& database, const Databases& all) {
  for (const auto& [revision, own] : database.contents()) {
    std::map<std::uint64_t, int> backers;
    for (const auto& [voter, other] : all) {
      if (other.contents().contains(revision)) ++backers[other.contents().at(revision)];
    }
    for (const auto& [contents, count] : backers) {
      if (count > backers.at(own)) return true;
    }
  }
  return false;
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
  std::erase_if(sound, [&](const auto& each) { return is_outvoted(each.second, candidates); });
  if (sound.empty()) return std::nullopt;
  return std::ranges::max_element(sound, {}, freshness)->first;
}

}  // namespace farsolve::control
