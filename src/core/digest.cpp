#include "core/digest.hpp"

#include <isa-l/crc64.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <charconv>

#include "core/fork_guard.hpp"
#include "core/vector_state.hpp"

namespace farsolve {
namespace {

void free_context(EVP_MD_CTX* context) {
  const ForkGuard guard;
  EVP_MD_CTX_free(context);
}

// Nothing else makes SHA-256 fail.
void check_memory(bool succeeded) {
  if (succeeded) return;
  ERR_clear_error();
  throw std::bad_alloc();
}

}  // namespace

Digest sha256(std::string_view bytes) {
  const ForkGuard guard;
  Digest digest(32, '\0');
  auto* out = reinterpret_cast<unsigned char*>(digest.data());
  check_memory(EVP_Digest(bytes.data(), bytes.size(), out, nullptr, EVP_sha256(), nullptr) == 1);
  return digest;
}

RunningDigest::RunningDigest() : context_(EVP_MD_CTX_new(), free_context) {
  const ForkGuard guard;
  check_memory(context_ && EVP_DigestInit_ex(context_.get(), EVP_sha256(), nullptr) == 1);
}

void RunningDigest::add(std::string_view bytes) {
  const ForkGuard guard;
  EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size());
}

Digest RunningDigest::finish() {
  const ForkGuard guard;
  Digest digest(32, '\0');
  EVP_DigestFinal_ex(context_.get(), reinterpret_cast<unsigned char*>(digest.data()), nullptr);
  return digest;
}

std::uint64_t checksum(std::string_view bytes, std::uint64_t seed) {
  if (bytes.empty()) return seed;
  const std::uint64_t sum =
      crc64_ecma_refl(seed, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size());
  clear_vector_state();
  return sum;
}

std::string to_hex(std::string_view bytes) {
  constexpr std::string_view kDigits = "0123456789abcdef";
  std::string hex;
  hex.reserve(2 * bytes.size());
  for (const unsigned char byte : bytes) {
    hex += kDigits[byte >> 4];
    hex += kDigits[byte & 15];
  }
  return hex;
}

Result<std::string> from_hex(std::string_view hex) {
  if (hex.size() % 2 != 0) return error(Code::invalid, "hexadecimal needs an even number of digits");
  std::string bytes;
  for (std::size_t at = 0; at < hex.size(); at += 2) {
    unsigned char byte = 0;
    const char* end = hex.data() + at + 2;
    if (std::from_chars(hex.data() + at, end, byte, 16).ptr != end) {
      return error(Code::invalid, "not a hexadecimal digit near position {}", at);
    }
    bytes += char(byte);
  }
  return bytes;
}

}  // namespace farsolve
