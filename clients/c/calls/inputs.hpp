#pragma once

#include "client/formats/array_files.hpp"
#include "clients/c/calls/call.hpp"

namespace farsolve::c_library {

// Opens the input that a request has under `name`. It is one of these, and must not change while it is read:
//   {path}                             the bytes of a name, as on the command line
//   {dtype, shape, address, strides}   float64 or complex128 in the caller's memory. Strides count entries
//   {dtype, shape, access}             rows that the caller is asked for. `access` is as in RowSource
// The last two also say whether they were `float32`. A share of rows has `columns`. Throws Failure.
std::unique_ptr<client::RowSource> open_input(Call& call, const Json& request, const std::string& name,
                                              client::Wanted wanted, Index columns = 0);

// The first pass over rows of A, which begin at `first_row`. Rows that are `computed` get none.
void read_matrix_through(Call& call, const Json& input, const client::RowSource& rows, Index first_row);

}  // namespace farsolve::c_library
