#pragma once

#include <string_view>

// BlockId::digest names a block. As a rule it is the SHA-256 of the block's bytes. A block whose bytes are a
// coded form of others has a longer name: it begins with the SHA-256 of those others, its content, and ends
// with that of its own. So two codings never share an address, and an inventory shows what each stands for.
namespace farsolve::store {

inline constexpr std::size_t kDigestSize = 32;

constexpr std::string_view content_of(std::string_view name) { return name.substr(0, kDigestSize); }

constexpr std::string_view own_digest_of(std::string_view name) {
  return name.substr(name.size() > kDigestSize ? name.size() - kDigestSize : 0);
}

constexpr bool is_block_name(std::string_view name) {
  return name.size() == kDigestSize || (2 * kDigestSize <= name.size() && name.size() <= 4 * kDigestSize);
}

}  // namespace farsolve::store
