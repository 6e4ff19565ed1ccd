#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "core/digest.hpp"

namespace farsolve {

// Every bucket in the store is named "<kind>.<job id in hex>", so that whoever holds a block can
// ask the job table whether it is still needed. Kinds include matrix, manifest, rhs, result, snapshot.
struct BucketName {
  std::string kind;
  std::string job_id;
};

// What the job table says of a bucket. The earlier, the more it asks.
enum class Retention {
  keep,         // irreplaceable: repaired, never evicted
  keep_copies,  // the same, but repair makes no parity: its sender is still there
  cache,        // gets only its copies back; evicted, oldest first, when disks are short
  drop,
};

inline std::string bucket_name(std::string_view kind, std::string_view job_id) {
  return std::string(kind) + "." + to_hex(job_id);
}

inline std::optional<BucketName> parse_bucket_name(std::string_view bucket) {
  const auto dot = bucket.find('.');
  if (dot == std::string_view::npos) return std::nullopt;
  auto job_id = from_hex(bucket.substr(dot + 1));
  if (!job_id) return std::nullopt;
  return BucketName{std::string(bucket.substr(0, dot)), job_id.value()};
}

}  // namespace farsolve
