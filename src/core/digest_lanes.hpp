#pragma once

#include <span>
#include <vector>

#include "core/digest.hpp"

namespace farsolve {

// So many buffers of one size cost the least for each byte. Fewer gain less, and one gains nothing.
inline constexpr std::size_t kDigestLanes = 16;

// The sha256() of each. One digest is a chain in which every step waits for the last, so several are computed
// side by side, in the lanes of a vector, where the processor can (journal/1200).
std::vector<Digest> sha256_of_each(std::span<const std::string_view> buffers);

}  // namespace farsolve
