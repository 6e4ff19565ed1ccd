#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "lu/dense/layout/layout.hpp"

namespace farsolve::lu {

// The winners of every step so far. A tile is a function of the input and a prefix of this log,
// so the log is the whole checkpoint, and its fingerprint says which history a tile belongs to.
class PanelLog {
 public:
  explicit PanelLog(const Layout& layout)
      : n_(layout.n()), panel_width_(layout.panel_width()), has_won_(n_) {}

  Index steps() const { return std::ssize(fingerprints_) - 1; }
  // Appends the winners of any whole number of steps. Throws Failure at a step in which a row would win a
  // second time, and keeps those before it.
  void extend(std::span<const Index> winners);

  std::span<const Index> winners(Index step) const { return winners(step, step + 1); }
  std::span<const Index> winners(Index first_step, Index end_step) const;
  std::span<const Index> winners_since(Index step) const { return winners(std::min(step, steps()), steps()); }

  std::uint64_t fingerprint(Index steps) const { return fingerprints_.at(steps); }
  bool starts_with(Index steps, std::uint64_t fingerprint) const {
    return 0 <= steps && steps <= this->steps() && fingerprints_[steps] == fingerprint;
  }

 private:
  void mark_winners(std::span<const Index> rows);

  Index n_;
  Index panel_width_;
  std::vector<bool> has_won_;  // by row
  std::vector<Index> winners_;
  std::vector<std::uint64_t> fingerprints_{0};
};

}  // namespace farsolve::lu
