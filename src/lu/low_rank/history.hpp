#pragma once

#include <map>
#include <span>
#include <vector>

#include "numeric/low_rank/panel.hpp"

// The low-rank LU on a team of workers, without any I/O. numeric/low_rank/block_column.cpp has the algorithm.
namespace farsolve::lu::low_rank {

using numeric::low_rank::PanelDigest;

// A panel's digest covers the digest of the panel before it, so it names all the pivots up to its step.
struct PanelId {
  Index step = 0;
  PanelDigest digest = 0;
  PanelDigest previous = 0;

  static PanelId of(const numeric::low_rank::Multipliers& multipliers) {
    return {multipliers.pivots().step, multipliers.digest(), multipliers.pivots().previous_digest};
  }
  bool operator==(const PanelId&) const = default;
};

// One chain of finished panels, from step 0 on.
class History {
 public:
  explicit History(PanelDigest origin, std::span<const PanelDigest> digests = {});

  Index steps() const { return std::ssize(chain_) - 1; }
  std::span<const PanelDigest> digests() const { return std::span(chain_).subspan(1); }
  PanelDigest origin() const { return chain_.front(); }
  // Whether it has so many steps, and they end with this digest.
  bool passes_through(Index steps, PanelDigest digest) const;
  bool contains(const PanelId& panel) const { return passes_through(panel.step + 1, panel.digest); }

  // Appends the longest chain that these panels make. This settles any difference between them.
  void extend_by_longest(std::span<const PanelId> panels);
  // Panels may be reported in any order. Returns false if one contradicts another.
  [[nodiscard]] bool record(const PanelId& panel);

 private:
  std::vector<PanelDigest> chain_;  // the origin, and then each step's digest
  std::map<Index, PanelId> ahead_;  // after a gap
};

}  // namespace farsolve::lu::low_rank
