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

std::vector<std::string> hex_digests_of(std::span<const Buffer> parts) {
  std::vector<std::string_view> views;
  for (const Buffer& part : parts) views.push_back(part.view());
  std::vector<std::string> digests(parts.size());
  in_parallel(ceil_div(std::ssize(parts), kDigestLanes), core_count(), [&](Index group) {
    std::size_t i = group * kDigestLanes;
    for (const Digest& digest :
         sha256_of_each(std::span(views).subspan(i, std::min(kDigestLanes, views.size() - i))))
      digests[i++] = to_hex(digest);
  });
  return digests;
}

}  // namespace farsolve::client
