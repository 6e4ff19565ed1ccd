#pragma once

#include "job/protocol/low_rank_wire.hpp"
#include "numeric/low_rank/fine/strip.hpp"

// A strip as the checkpoint of a long attempt holds it.
namespace farsolve::job::low_rank {

Buffer encode_strip(const numeric::low_rank::Strip& strip);
// Throws Failure unless the bytes are that strip of the tiling.
numeric::low_rank::Strip decode_strip(const Tiling& tiling, Dtype dtype, Index number, const Buffer& bytes);

}  // namespace farsolve::job::low_rank
