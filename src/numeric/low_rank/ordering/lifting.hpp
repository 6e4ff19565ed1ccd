#pragma once

#include "numeric/low_rank/ordering/ordering.hpp"

// A penalty between meshes that do not match couples each node to several others, and those to more: the rows
// form *chains*, which no small tie can part. Balanced by its sum, such a row keeps the penalty and loses its
// own equation among the errors of its tiles. So it is *lifted*: balanced by its ordinary entries, with the
// penalty far above them. Only FP64 can hold both (journal/3830).
namespace farsolve::numeric::low_rank {

// Whether many rows have penalties that the analysis has not untied, or a tie is too tight for FP32.
bool has_chains(const Analysis& analysis, const Neighbours& neighbours);

// Takes one pass. Changes only the rows' balancing, and drops the ties of lifted rows.
void lift(const Surveyor& surveyor, Analysis& analysis);

}  // namespace farsolve::numeric::low_rank
