#pragma once

#include <compare>

#include "core/units.hpp"

namespace farsolve::lu {

// Everything that workers exchange in a factorisation is an immutable piece with a name. Step k:
enum class Kind {
  proposal,       // a group's best rows of the panel
  site_proposal,  // those of a site's groups, merged
  decision,       // those of all sites, merged: the winners with their rows of the panel, A11
  winners,        // only their ids
  share,          // a group's winners, in one column block
  pivot_rows,     // all groups' shares of one column block: A12
  multipliers,    // one stripe of a group's live rows of A21·A11⁻¹

  // Between the two workers of a steal: see steal.hpp.
  offer,          // whether a worker would take a tile of this group
  stolen_tile,    // its live rows as they stand, to be brought to step k
  thief_share,    // a share that the thief has cut
  returned_tile,  // the same rows at step k
};

struct PieceId {
  Kind kind;
  Index step;
  Index source = 0;  // the group or site, where the kind has one
  Index column = 0;  // for multipliers, the stripe; for an offer, a number that is used once

  auto operator<=>(const PieceId&) const = default;

  // These cannot be made again later, and are of no use once the next step is decided.
  bool of_tournament() const { return kind <= Kind::decision; }
  bool of_steal() const { return kind >= Kind::offer; }
};

}  // namespace farsolve::lu
