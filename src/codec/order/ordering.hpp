#pragma once

#include "codec/order/entries.hpp"
#include "codec/order/order.hpp"

namespace farsolve::codec {

struct Ordering {
  Order rows, cols;
};

// Orders that make the tiles of a boundary-element matrix nearly low in rank, however it was numbered.
// The same entries give the same orders on any threads, but maybe not on another processor: a sender that
// resumes takes them from what it has sent.
//
// It reads up to 384 rows, and then 384 columns in 32 runs. Without cheap columns, the rows take the columns'
// order if they seem to be numbered alike, and otherwise keep their own.
//
// It holds 1.6 kB for each row or column, whichever are more, and each thread 8 whole rows or 13 MB.
Ordering find_ordering(const Entries& entries, const Threads& threads);
// The same for a sender that has only some whole rows.
Order order_of_columns(const Entries& rows, const Threads& threads);

}  // namespace farsolve::codec
