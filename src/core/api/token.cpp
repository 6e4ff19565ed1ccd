#include "core/api/token.hpp"

#include <openssl/rand.h>

#include <cctype>

#include "core/api/keep.hpp"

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

std::vector<std::string> possible_tokens(std::string_view text) {
  constexpr std::size_t kLongestName = 512, kDigits = 2 * kSecretSize;
  std::vector<std::string> tokens;
  std::string digits;
  for (const unsigned char c : std::string(text.substr(0, kLongestName)) + ' ') {
    if (std::isxdigit(c)) {
      digits.push_back(char(std::tolower(c)));
      continue;
    }
    // Only at the ends of a longer run, so that a request cannot ask for thousands of hashes.
    if (digits.size() >= kDigits) tokens.push_back(std::string(kPrefix) + digits.substr(0, kDigits));
    if (digits.size() > kDigits)
      tokens.push_back(std::string(kPrefix) + digits.substr(digits.size() - kDigits));
    digits.clear();
  }
  return tokens;
}

std::string token_id(const Digest& digest) { return to_hex(digest.substr(0, kIdSize)); }

Result<double> parse_lifetime(std::string_view text) {
  if (text == "never") return 0.0;
  if (const auto time_s = parse_keep(text); time_s && time_s.value() > 0) return time_s;
  return error(Code::invalid, "expires is never, or a time such as 30m, 12h or 90d");
}

}  // namespace farsolve
