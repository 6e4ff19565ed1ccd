#include "lu/dense/layout/panel_log.hpp"

#include <algorithm>

#include "core/digest.hpp"
#include "core/validation.hpp"

namespace farsolve::lu {

void PanelLog::extend(std::span<const Index> winners) {
  while (!winners.empty()) {
    const Index width = std::min(panel_width_, n_ - std::ssize(winners_));
    require(width > 0 && width <= std::ssize(winners), "the log grows by whole steps");
    const auto step = winners.first(width);
    mark_winners(step);
    winners_.insert(winners_.end(), step.begin(), step.end());
    const std::string_view bytes(reinterpret_cast<const char*>(step.data()), step.size_bytes());
    fingerprints_.push_back(checksum(bytes, fingerprints_.back() + 1));
    winners = winners.subspan(width);
  }
}

void PanelLog::mark_winners(std::span<const Index> rows) {
  std::vector<Index> sorted(rows.begin(), rows.end());
  std::ranges::sort(sorted);
  validate(std::ranges::adjacent_find(sorted) == sorted.end() &&
               std::ranges::none_of(rows, [this](Index row) { return has_won_.at(row); }),
           "a row wins only once");
  for (const Index row : rows) has_won_[row] = true;
}

std::span<const Index> PanelLog::winners(Index first_step, Index end_step) const {
  require(0 <= first_step && first_step <= end_step && end_step <= steps(), "only logged steps are read");
  return {winners_.data() + std::min(n_, first_step * panel_width_),
          winners_.data() + std::min(n_, end_step * panel_width_)};
}

}  // namespace farsolve::lu
