#pragma once

#include <cstdint>

#include "client/rows/array_view.hpp"

namespace farsolve::client {

// A row's checksum is the sum, modulo 2^64, of a hash of each number's bits and place. So it does not depend
// on the blocks that the row is read in. It shows accidents, such as changes of sign or exchanges, and is no
// proof against forgery. This adds a block's terms to the checksums of its rows.
void add_to_checksums(const ArrayView& block, Index first_col, std::span<std::uint64_t> checksums);

}  // namespace farsolve::client
