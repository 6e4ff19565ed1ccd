#pragma once

#include "codec/encoder.hpp"
#include "codec/order/ordering.hpp"

// Whether a matrix is worth coding, and with which effort (journal/3711).
namespace farsolve::codec {

// Whether most columns have another that is nearly a multiple of them in a few rows, as neighbours in a body
// do. Without that, no order makes thin tiles. It reads 48 rows, and costs a hundredth of finding an order.
bool has_like_columns(const Entries& entries, const Threads& threads);

// What the plain effort does to a few tiles, for each of their raw bytes.
struct Trial {
  double plain_bytes, bytes_without;  // with that effort, and with none
  double extra_cpu_s;

  bool is_worth_coding() const;
  // The effort that costs the least while the line is idle, counting what each byte costs to send and to
  // keep.
  Effort cheapest() const;
};

// It reads and codes up to 12 tiles, of up to four clusters of rows.
Trial try_coding(const Entries& entries, const Order& rows, const Order& cols, const Threads& threads);

// `backlog` is the share of their memory that the slabs on their way take. Only when that is nearly full
// would the cores have to wait, and so have time to polish.
Effort effort_for(double backlog, Effort cheapest);

}  // namespace farsolve::codec
