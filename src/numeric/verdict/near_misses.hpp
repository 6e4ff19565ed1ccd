#pragma once

#include <set>
#include <span>
#include <vector>

#include "numeric/gate/gate.hpp"

namespace farsolve::numeric {

// The forces in a column of a stiffness matrix balance in each direction, whatever else it holds, such as
// moments. If they were rounded, they miss that by a unit or two of the last digit. Exact numbers balance
// exactly, and come so near only by chance.
class NearMisses {
 public:
  struct Term {
    Index place;
    double value, unit;
  };

  // A column's entries that are not zero. Returns by how much the forces along its own unknown miss, if that
  // is so near. It acts like a spring to the ground.
  double add(std::vector<Term> terms, Index diagonal);
  // They miss more often than chance explains. A regular mesh has too few different columns for that, and
  // shows it by long numbers in no simple ratio. What an exact difference stencil misses is a term on its
  // diagonal.
  bool show_rounding() const;
  // The forces balance exactly, and nearly every column has numbers in a simple ratio, as 12·EI and 6·EI are.
  bool are_ruled_out() const;

 private:
  bool exceed_chance() const;
  bool is_missed_by(std::span<const Term> group);

  std::set<float> seen_;
  double misses_ = 0, by_chance_ = 0;
  Index columns_ = 0, in_ratio_ = 0, long_ = 0, stencils_ = 0, balanced_groups_ = 0;
};

}  // namespace farsolve::numeric
