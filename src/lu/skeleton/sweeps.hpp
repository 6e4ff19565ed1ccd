#pragma once

#include "lu/skeleton/plan.hpp"
#include "numeric/low_rank/skeleton/group_factors.hpp"
#include "numeric/low_rank/substitution.hpp"

// A triangular solve through the levels. The caller has all of a level's right-hand sides y. In each round it
// sends every shelf the rows that its groups read, and takes back those that they write. A holder keeps
// nothing between two rounds, so its twin can take over at any one.
//
// The rows are one matrix, group after group. A group's own rows go both ways. Those of its halo follow them:
// what is to be added to y as it comes back from a forward sweep, and y itself on the way into a backward
// one.
namespace farsolve::lu::skeleton {

using numeric::low_rank::Sweep;
using numeric::low_rank::skeleton::GroupFactors;

// A group's rows in its level's matrix.
struct Footprint {
  Index first = 0;
  Index end = 0;
  std::vector<std::int32_t> halo = {};

  Index rows(bool with_halo) const { return end - first + (with_halo ? std::ssize(halo) : 0); }

  static Footprint of(const Level& level, const GroupFactors& factors);
  Buffer encode() const { return bytes_of<std::int32_t>(halo); }
  // Throws Failure unless the bytes are a halo in this level.
  static Footprint decode(const Level& level, Index group, const Buffer& bytes);
};

constexpr bool sends_halo(Sweep sweep) { return sweep == Sweep::backward; }
Index rows_in(std::span<const Footprint* const> groups, bool with_halo);

// The caller's side.
template <numeric::Scalar T>
numeric::Matrix<T> rows_to_send(std::span<const Footprint* const> groups, Sweep sweep, numeric::In<T> y);
// Throws Failure unless the bytes are such rows.
template <numeric::Scalar T>
void take_back(std::span<const Footprint* const> groups, Sweep sweep, const Buffer& rows, numeric::View<T> y);

// A holder's side, for one group.
template <numeric::Scalar T>
void sweep_group(const GroupFactors& factors, numeric::Op op, Sweep sweep, numeric::In<T> sent,
                 numeric::View<T> back);

}  // namespace farsolve::lu::skeleton
