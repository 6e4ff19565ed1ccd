#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

#include "core/digest.hpp"

namespace farsolve {

// Every bucket in the store is named "<kind>.<job id in hex>", so that whoever holds a block can
// ask the job table whether it is still needed. Kinds include matrix, manifest, rhs, result, snapshot.
// Those of A and b end in ".<number of the upload in hex>", unless they are of data format 2.
// That of a patch has the id of its root, and its own number.
struct BucketName {
  std::string kind;
  std::string job_id;
  std::uint64_t upload = 0;
};

// What the job table says of a bucket. The earlier, the more it asks.
enum class Retention {
  keep,         // irreplaceable: repaired, never evicted
  held_cache,   // never evicted; gets its copies back, and its parity if a cache would
  keep_copies,  // the same, but repair makes no parity: its sender is still there
  cache,        // gets only its copies back; evicted, oldest first, when disks are short
  drop,
};

inline std::string bucket_name(std::string_view kind, std::string_view job_id, std::uint64_t upload = 0) {
  return std::string(kind) + "." + to_hex(job_id) + (upload == 0 ? "" : fmt::format(".{:x}", upload));
}

inline std::optional<BucketName> parse_bucket_name(std::string_view bucket) {
  const auto dot = bucket.find('.');
  if (dot == std::string_view::npos) return std::nullopt;
  const std::string_view rest = bucket.substr(dot + 1);
  const auto end_of_id = rest.find('.');
  auto job_id = from_hex(rest.substr(0, end_of_id));
  if (!job_id) return std::nullopt;
  BucketName name{std::string(bucket.substr(0, dot)), job_id.value()};
  if (end_of_id == rest.npos) return name;
  const char* const end = std::from_chars(rest.begin() + end_of_id + 1, rest.end(), name.upload, 16).ptr;
  return end == rest.end() && name.upload != 0 ? std::optional(name) : std::nullopt;
}

}  // namespace farsolve
