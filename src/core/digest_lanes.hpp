#pragma once

#include <functional>
#include <span>
#include <vector>

#include "core/digest.hpp"

namespace farsolve {

// No processor hashes more buffers side by side than this.
inline constexpr std::size_t kDigestLanes = 16;
// On this one, so many of one size cost the least for each byte. More only take longer.
std::size_t digests_at_once();

// The sha256() of each. One digest is a chain in which every step waits for the last, so several are computed
// side by side, in the lanes of a vector, where the processor can (journal/1200).
//
// Whatever else must read the bytes can do so while they are in the cache: `on_hashed` sees each buffer once,
// in consecutive pieces that begin at multiples of 64.
using OnHashed = std::function<void(std::size_t buffer, std::string_view piece)>;
std::vector<Digest> sha256_of_each(std::span<const std::string_view> buffers, const OnHashed& on_hashed = {});

// A chain's *waypoints* are its states between kDigestLanes legs, end to end. With them, the legs of a single
// buffer can be checked side by side, and nothing is taken on trust: each leg must end where the next begins
// (journal/1690).
struct DigestAndWaypoints {
  Digest digest;
  std::string waypoints = {};  // none for a small buffer, or on a processor that cannot give them
};
std::vector<DigestAndWaypoints> sha256_with_waypoints(std::span<const std::string_view> buffers,
                                                      const OnHashed& on_hashed = {});
// Whether they prove the digest to be that of the bytes. If not, sha256() has to tell.
bool waypoints_prove(std::string_view bytes, const DigestAndWaypoints& claimed);

}  // namespace farsolve
