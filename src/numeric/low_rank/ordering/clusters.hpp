#pragma once

#include "numeric/low_rank/ordering/ties.hpp"

namespace farsolve::numeric::low_rank {

// The matched columns in `count` compact sets of about one size, or nothing if METIS fails. A tie stays in
// one.
std::vector<std::vector<Index>> find_clusters(const Neighbours& neighbours, const Matching& matching,
                                              std::span<const LooseTie> ties, int count);

}  // namespace farsolve::numeric::low_rank
