#pragma once

#include "client/formats/array_files.hpp"
#include "clients/c/calls/call.hpp"

namespace farsolve::c_library {

// Opens the input that a request has under `name`. It is one of these, and must not change while it is read:
//   {path}                             the bytes of a name, as on the command line
//   {dtype, shape, address, strides}   floating-point numbers in the caller's memory. Strides count entries
//   {dtype, shape, access}             rows that the caller is asked for. `access` and `rows_at_once` are as
//                                      in RowSource. Those that are `computed` are not read again to check
//                                      them
// The last two travel as `dtype`, and also say whether they are `float32`. The last may have another
// `rounding`, and `cheap_rows`. If it `takes_lists`, a read may have its rows `listed`. A share of rows has
// `columns`. Throws Failure.
std::unique_ptr<client::RowSource> open_input(Call& call, const Json& request, const std::string& name,
                                              client::Wanted wanted, Index columns = 0);

}  // namespace farsolve::c_library
