#include "client/upload/part_body.hpp"

#include <cstring>

#include "client/rows/parallel.hpp"
#include "core/api/compact.hpp"
#include "core/digest_lanes.hpp"

namespace farsolve::client {

Body Body::in_place_of(const Buffer& numbers) {
  const std::optional<Buffer> compacted = compact(numbers.view());
  if (!compacted) return {numbers};
  std::memcpy(numbers.data(), compacted->data(), compacted->size());
  return {numbers.slice(0, compacted->size()), numbers.size()};
}

std::string Body::query() const { return expands_to == 0 ? "" : fmt::format("&expands_to={}", expands_to); }

void examine(std::span<Part* const> parts, std::span<const Buffer> numbers, Index cols,
             const Fingerprint* fingerprint) {
  std::vector<std::string_view> all;
  for (const Buffer& of_part : numbers) all.push_back(of_part.view());
  const std::size_t lanes = digests_at_once();
  in_parallel(ceil_div(std::ssize(all), lanes), core_count(), [&](Index group) {
    const std::size_t first = group * lanes, count = std::min(lanes, all.size() - first);
    std::array<Fingerprint::Sum, kDigestLanes> terms = {};
    const auto look = [&](std::size_t lane, std::string_view piece) {
      const Part& part = *parts[first + lane];
      const Index entry = part.first + (piece.data() - all[first + lane].data()) / entry_bytes(part.dtype);
      const std::span some(reinterpret_cast<const double*>(piece.data()), piece.size() / kNumberBytes);
      check_finite(part.array_name(), cols, entry, some, part.dtype).value();
      if (fingerprint && part.kind == "matrix") fingerprint->add_terms(terms[lane], entry, some);
    };
    const auto hashed = sha256_with_waypoints(std::span(all).subspan(first, count), look);
    for (std::size_t lane = 0; lane < count; ++lane) {
      Part& part = *parts[first + lane];
      if (part.is_piece) continue;
      part.terms = terms[lane], part.waypoints = hashed[lane].waypoints;
      part.sha256 = to_hex(hashed[lane].digest);
    }
  });
}

}  // namespace farsolve::client
