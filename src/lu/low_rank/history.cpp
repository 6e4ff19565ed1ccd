#include "lu/low_rank/history.hpp"

namespace farsolve::lu::low_rank {

History::History(PanelDigest origin, std::span<const PanelDigest> digests) : chain_{origin} {
  chain_.insert(chain_.end(), digests.begin(), digests.end());
}

bool History::passes_through(Index steps, PanelDigest digest) const {
  return is_below(steps, std::ssize(chain_)) && chain_[steps] == digest;
}

void History::extend_by_longest(std::span<const PanelId> panels) {
  std::multimap<Index, PanelId> by_step;
  for (const PanelId& panel : panels) by_step.emplace(panel.step, panel);
  // For each further step, the digests that can be reached, with the one before each.
  std::vector<std::map<PanelDigest, PanelDigest>> reached{{{chain_.back(), 0}}};
  for (Index step = steps(); !reached.back().empty(); ++step) {
    std::map<PanelDigest, PanelDigest> next;
    for (auto [at, end] = by_step.equal_range(step); at != end; ++at) {
      if (reached.back().contains(at->second.previous)) next.emplace(at->second.digest, at->second.previous);
    }
    reached.push_back(std::move(next));
  }
  reached.pop_back();
  std::vector<PanelDigest> backwards;
  for (PanelDigest digest = reached.back().begin()->first; reached.size() > 1; reached.pop_back())
    backwards.push_back(std::exchange(digest, reached.back().at(digest)));
  chain_.insert(chain_.end(), backwards.rbegin(), backwards.rend());
}

bool History::record(const PanelId& panel) {
  if (panel.step < steps()) return contains(panel);
  if (ahead_.try_emplace(panel.step, panel).first->second != panel) return false;
  for (auto next = ahead_.begin(); next != ahead_.end() && next->first == steps();
       next = ahead_.erase(next)) {
    if (next->second.previous != chain_.back()) return false;
    chain_.push_back(next->second.digest);
  }
  return true;
}

}  // namespace farsolve::lu::low_rank
