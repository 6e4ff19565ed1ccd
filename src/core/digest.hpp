#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "core/error.hpp"

struct evp_md_ctx_st;

namespace farsolve {

// The 32 raw bytes of a SHA-256: what a piece of data is.
using Digest = std::string;
Digest sha256(std::string_view bytes);

// The same, of bytes that come in pieces.
class RunningDigest {
 public:
  RunningDigest();

  void add(std::string_view bytes);
  Digest finish();

 private:
  std::unique_ptr<evp_md_ctx_st, void (*)(evp_md_ctx_st*)> context_;
};

// Whether a piece of data has been damaged. Ten times cheaper than a digest.
// A CRC, so it chains: checksum(b, checksum(a)) is the checksum of a and b end to end.
std::uint64_t checksum(std::string_view bytes, std::uint64_t seed = 0);

std::string to_hex(std::string_view bytes);
Result<std::string> from_hex(std::string_view hex);

}  // namespace farsolve
