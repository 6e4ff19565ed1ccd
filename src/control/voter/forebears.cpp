#include "control/voter/forebears.hpp"

#include <fmt/ranges.h>

#include <iterator>
#include <sstream>

#include "core/runtime/fiber.hpp"
#include "farsolve/voter.pb.h"

namespace farsolve::control {

Forebears forebears_of(const pb::Charter& charter) {
  const pb::Charter::Seed& seed = charter.seed();
  if (!charter.has_seed() || seed.may_be_stale()) return {};
  if (seed.forebears().empty()) return {kUnnamedForebears};
  return {seed.forebears().begin(), seed.forebears().end()};
}

// Without a charter it is cluster 0, as in the keys of data formats 1 and 2, which had none.
Forebears forebears_after(const pb::Charter& kept) {
  constexpr std::size_t kMostForebears = 64;  // the workers need only those since their latest founding
  Forebears line = forebears_of(kept);
  line.push_back(kept.token() != 0 && kept.cluster() == 0 ? kUnnamedForebears : kept.cluster());
  if (line.size() > kMostForebears) line.erase(line.begin());
  return line;
}

std::string encode_forebears(ClusterId cluster, const Forebears& forebears) {
  return fmt::format("{} {}", cluster, fmt::join(forebears, " "));
}

void publish_forebears(KeyValue& etcd, ClusterId cluster, const Forebears& forebears) {
  constexpr Seconds kRetry{0.1};
  const std::string value = encode_forebears(cluster, forebears);
  for (;; sleep_for(kRetry)) {
    const auto seen = etcd.commit({.reads = {{KeyRange::only(kForebearsKey)}}});
    if (!seen || seen->cluster != cluster) continue;
    if (seen->single(0).value == value) return;
    std::ignore = etcd.commit(
        {.conditions = {{kForebearsKey, seen->single(0).modified}}, .puts = {{kForebearsKey, value}}});
  }
}

Forebears forebears_in(const Entry& published, ClusterId cluster) {
  if (published.modified == 0) return {kUnnamedForebears};
  std::istringstream words(published.value);
  if (ClusterId speaker = 0; !(words >> speaker) || speaker != cluster) return {};
  return {std::istream_iterator<ClusterId>(words), {}};
}

}  // namespace farsolve::control
