#pragma once

#include "numeric/verdict/forward_error.hpp"

namespace farsolve::numeric {

// Loads of a few digits count as exact, since people type such numbers. If they were a print after all, x may
// be mostly their rounding. This returns the candidates for which other errors of that size
// would make an x about as large as its own. Candidate k solves for column `columns[k]` of b.
// It takes one solve, and only if there are such loads.
template <Entry E>
std::vector<Index> ruled_by_last_digits(const Tools<E>& tools, std::span<const Candidate<E>> candidates,
                                        View<const E> b, std::span<const Index> columns);

}  // namespace farsolve::numeric
