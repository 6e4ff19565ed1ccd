#pragma once

#include "numeric/low_rank/panel.hpp"
#include "numeric/low_rank/skeleton/reference.hpp"

namespace farsolve::numeric::low_rank {

// P·S·Q = L·U. A solve with S, or with Sᴴ, is a sweep forwards through the panels and then one backwards.
enum class Sweep { forward, backward };

// One panel's part of a sweep. Row i of `y` is position first_position + i. The lower triangle is used by a
// plain solve's forward sweep and an adjoint one's backward sweep, and needs the positions from the panel's
// block on. The upper triangle needs those up to the block's end.
template <Scalar T>
void substitute(const Tiling& tiling, const Panel& panel, Op op, Sweep sweep, View<T> y, Index first_position,
                const skeleton::ForEach& for_each = skeleton::one_by_one);

constexpr bool uses_lower(Op op, Sweep sweep) { return (op == Op::plain) == (sweep == Sweep::forward); }

}  // namespace farsolve::numeric::low_rank
