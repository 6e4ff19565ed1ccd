#include "client/http/office.hpp"

#include <openssl/evp.h>

#include <algorithm>
#include <charconv>

namespace farsolve::client {
namespace {

constexpr Seconds kSlice{0.01};
// A thread that wakes late by so much loses nothing.
constexpr Seconds kSavedUp{0.05};
// A proxy refuses a password at once, but answers a good one only when it has reached the worker.
constexpr Seconds kLongestLogin{1};
// A password that has worked may only have met an outage of the directory. Then it is tried again well within
// an upload's patience.
constexpr Seconds kAfterRefusal{300}, kAfterRefusalOfAGoodOne{15};

std::optional<std::string> without_escapes(std::string_view text) {
  std::string plain;
  for (; !text.empty(); text.remove_prefix(text[0] == '%' ? 3 : 1)) {
    auto byte = static_cast<unsigned char>(text[0]);
    if (byte == '%' &&
        (text.size() < 3 || std::from_chars(&text[1], &text[1] + 2, byte, 16).ptr != &text[1] + 2))
      return std::nullopt;
    plain += char(byte);
  }
  return plain;
}

std::string base64(const std::string& bytes) {
  std::string text(4 * (bytes.size() + 2) / 3 + 1, '\0');
  text.resize(EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                              reinterpret_cast<const unsigned char*>(bytes.data()), int(bytes.size())));
  return text;
}

}  // namespace

bool ProxyLogin::take_turn(Instant now) {
  Instant due = next_turn_at_;
  return state_ == State::taken ||
         (due <= now && next_turn_at_.compare_exchange_strong(due, now + kLongestLogin));
}

void ProxyLogin::note_reply(bool is_refusal, Instant now) {
  if (is_refusal) next_turn_at_ = now + (has_worked_ ? kAfterRefusalOfAGoodOne : kAfterRefusal);
  if (!is_refusal) has_worked_ = true;
  state_ = is_refusal ? State::refused : State::taken;
}

Result<Proxy> Proxy::parse(std::string_view url) {
  constexpr std::string_view kScheme = "http://";
  const Error mistake{Code::invalid, "it must be http://HOST:PORT, or http://USER:PASSWORD@HOST:PORT"};
  if (!url.starts_with(kScheme)) return mistake;
  url.remove_prefix(kScheme.size());
  if (url.ends_with('/')) url.remove_suffix(1);
  Proxy proxy;
  if (const std::size_t at = url.rfind('@'); at != url.npos) {
    const std::optional<std::string> secret = without_escapes(url.substr(0, at));
    if (!secret) return Error{Code::invalid, "write a % in the user or the password as %25"};
    proxy.authorization = "Basic " + base64(*secret);
    url.remove_prefix(at + 1);
  }
  const std::size_t colon = url.rfind(':');
  if (colon == url.npos || colon == 0 || url.find_first_of("/ ") != url.npos) return mistake;
  std::uint16_t port = 0;
  const char* const end = url.data() + url.size();
  if (std::from_chars(url.data() + colon + 1, end, port).ptr != end || port == 0) return mistake;
  const bool is_bracketed = url.starts_with('[') && url[colon - 1] == ']';
  proxy.address = fmt::format("{}:{}", is_bracketed ? url.substr(1, colon - 2) : url.substr(0, colon), port);
  return proxy;
}

Bytes RateCap::slice() const { return Bytes(std::clamp(bytes_per_s_ * kSlice.count(), 1e3, 1e9)); }

Instant RateCap::reserve(Bytes bytes, Instant now) {
  for (Instant free_at = free_at_;;) {
    const Instant start = std::max<Instant>(free_at, now - kSavedUp);
    if (free_at_.compare_exchange_weak(free_at, start + Seconds(double(bytes) / bytes_per_s_))) return start;
  }
}

std::string Office::server_name_at(const Address& address) const {
  const auto named = server_names.find(address);
  return named == server_names.end() ? address.substr(0, address.rfind(':')) : named->second;
}

}  // namespace farsolve::client
