#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "core/units.hpp"
#include "farsolve/voter.pb.h"

namespace farsolve::control {

// What one supervisor knows of the voters. The others' news may be of any age.
struct VoterView {
  using Test = std::function<bool(const pb::VoterNews&)>;

  std::vector<std::string> sites;  // of every configured voter
  int me = 0;
  // Its own news, and the latest of each voter that it hears and that hears it.
  std::map<int, pb::VoterNews> heard = {};

  const pb::VoterNews& own() const { return heard.at(me); }
  const pb::VoterNews* of(int voter) const { return heard.contains(voter) ? &heard.at(voter) : nullptr; }

  const pb::VoterNews* find(const Test& test) const {
    for (const auto& [voter, news] : heard) {
      if (test(news)) return &news;
    }
    return nullptr;
  }

  Index count(const Test& test) const {
    return std::ranges::count_if(heard, [&](const auto& each) { return test(each.second); });
  }

  // Whether those that pass are a majority of the configured voters, in a majority of the sites.
  bool is_quorum(const Test& test) const {
    std::set<std::string> theirs;
    for (const auto& [voter, news] : heard) {
      if (test(news)) theirs.insert(sites.at(voter));
    }
    return 2 * count(test) > std::ssize(sites) &&
           2 * theirs.size() > std::set(sites.begin(), sites.end()).size();
  }
};

inline bool wants_seat(const pb::VoterNews& news) {
  return news.phase() == pb::VoterNews::IDLE && news.ticket() != 0;
}

}  // namespace farsolve::control
