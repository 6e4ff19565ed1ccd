#pragma once

#include "numeric/gate/gate.hpp"

// A row or column that should be all zeros may hold what rounding has left, as of cos 90°. Scaling takes that
// for a unit, and a singular matrix for a sound one. No test can tell the two apart, so the line counts as
// noise where that is much the likelier: it is one of a few that are about ε times the others, with no size
// in between; or it is far under them, and random where they have a form.
namespace farsolve::numeric {

// Such columns, unless the stated scales explain them. It takes a pass if their sizes suggest any.
template <Entry E>
std::vector<Index> columns_of_noise(const RemoteSystem<E>& system);

// Such rows, likewise. A load that is as small as its row shows a unit after all.
template <Entry E>
std::vector<Index> rows_of_noise(const RemoteSystem<E>& system, In<E> b);

}  // namespace farsolve::numeric
