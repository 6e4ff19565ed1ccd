#pragma once

#include <variant>

#include "here/rows.hpp"
#include "job/protocol/attempt_failure.hpp"
#include "numeric/low_rank/fine/tile_keeper.hpp"
#include "numeric/low_rank/ordering/analysis.hpp"

namespace farsolve::here {

using Strips = std::vector<numeric::low_rank::Strip>;

// In one reading of A, and about so much `memory`. The fine copy is given up if it does not fit. If the
// matrix `may_go_dense`, all is given up once that is seen to be quicker.
template <numeric::Entry E>
std::variant<Strips, job::AttemptFailure> compress(const Rows<E>& rows,
                                                   const numeric::low_rank::Analysis& analysis,
                                                   numeric::low_rank::Accuracy accuracy, Bytes memory,
                                                   bool may_go_dense);

}  // namespace farsolve::here
