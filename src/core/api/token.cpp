#include "core/api/token.hpp"

#include <openssl/rand.h>

namespace farsolve {
namespace {

constexpr std::string_view kPrefix = "fs_";
constexpr std::size_t kSecretSize = 32;
constexpr std::size_t kIdSize = 6;

}  // namespace

std::string new_token() {
  std::string secret(kSecretSize, '\0');
  require(RAND_bytes(reinterpret_cast<unsigned char*>(secret.data()), kSecretSize) == 1,
          "the system has random numbers");
  return std::string(kPrefix) + to_hex(secret);
}

bool is_token(std::string_view text) {
  return text.size() == kPrefix.size() + 2 * kSecretSize && text.starts_with(kPrefix) &&
         from_hex(text.substr(kPrefix.size()));
}

std::string token_id(const Digest& digest) { return to_hex(digest.substr(0, kIdSize)); }

}  // namespace farsolve
