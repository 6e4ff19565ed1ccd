#pragma once

#include <vector>

#include "core/buffer.hpp"

namespace farsolve::numeric::low_rank {

// Several buffers as one, and back. Splitting copies nothing, and throws Failure unless there are `count`.
Buffer join_buffers(std::span<const Buffer> pieces);
std::vector<Buffer> split_buffers(const Buffer& joined, Index count);

}  // namespace farsolve::numeric::low_rank
