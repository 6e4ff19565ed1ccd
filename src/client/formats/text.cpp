#include "client/formats/text.hpp"

#include <algorithm>
#include <charconv>

namespace farsolve::client {
namespace {

constexpr Bytes kTextAtOnce = 64 * kKiB;
constexpr char kEndOfFileInDos = '\x1a';

}  // namespace

Text::Text(const ByteSource& file, Bytes offset) : file_(file), offset_(offset) {
  std::string mark(std::clamp<Bytes>(file.size() - offset, 0, 3), '\0');
  if (!mark.empty()) file.read(offset, std::ssize(mark), mark.data());
  if (mark == "\xef\xbb\xbf") offset_ += 3;
  if (!mark.starts_with("\xff\xfe") && !mark.starts_with("\xfe\xff")) return;
  const iconv_t converter = ::iconv_open("UTF-8", "UTF-16");
  if (converter == iconv_t(-1))
    refuse(file, "is UTF-16, which this machine cannot convert; save it as UTF-8");
  from_utf16_.reset(converter);
}

bool Text::refill() {
  for (text_.clear(), at_ = 0; text_.empty() && offset_ < file_.size();) {
    text_.resize(std::min(file_.size() - offset_, kTextAtOnce));
    file_.read(offset_, std::ssize(text_), text_.data());
    offset_ += std::ssize(text_);
    if (from_utf16_) decode();
    if (offset_ == file_.size() && text_.ends_with(kEndOfFileInDos)) text_.pop_back();
    std::size_t kept = 0;
    for (const char c : text_) {
      if (c != '\n' || !after_return_) text_[kept++] = c == '\r' ? '\n' : c;
      after_return_ = c == '\r';
    }
    text_.resize(kept);
  }
  return !text_.empty();
}

// A character that is cut in two is left for the next time.
void Text::decode() {
  std::string decoded(2 * text_.size(), '\0');
  char *in = text_.data(), *out = decoded.data();
  std::size_t unread = text_.size(), room = decoded.size();
  ::iconv(from_utf16_.get(), &in, &unread, &out, &room);
  if (unread == text_.size())
    refuse(file_, "begins as UTF-16, and is not that at byte {}", offset_ - Bytes(unread));
  offset_ -= Bytes(unread);
  text_.assign(decoded.data(), out);
}

std::optional<std::string> start_of_text(const ByteSource& file, Bytes offset) {
  std::string start;
  const Status read = capture([&] {
    for (Text text(file, offset); std::ssize(start) < kTextAtOnce && !text.at_end();) start += text.take();
  });
  const auto is_control = [](unsigned char c) { return c < ' ' && c != '\t' && c != '\n' && c != '\f'; };
  if (!read || std::ranges::any_of(start, is_control)) return std::nullopt;
  return start;
}

std::optional<double> parse_real(std::string_view word) {
  if (word.starts_with('+') && !word.starts_with("+-")) word.remove_prefix(1);
  double number = 0;
  const auto [stop, problem] = std::from_chars(word.begin(), word.end(), number);
  if (problem == std::errc::invalid_argument) return std::nullopt;
  const std::string_view digits(word.begin(), stop), rest(stop, word.end());
  const std::size_t exponent = rest.empty() && problem == std::errc() ? 0 : digits.find_first_of("eE");
  if (rest.empty()) {
    constexpr std::size_t kTooFewToOverflow = 300;
    const bool is_tiny =
        problem != std::errc() && exponent < kTooFewToOverflow && digits[exponent + 1] == '-';
    return problem == std::errc() || is_tiny ? std::optional(number) : std::nullopt;
  }
  if (exponent != digits.npos || rest.find_first_of("dD+-") != 0) return std::nullopt;
  // The letter is left out only before three digits.
  const bool has_letter = rest[0] == 'd' || rest[0] == 'D';
  if (!has_letter && (rest.size() != 4 || digits.find('.') == digits.npos)) return std::nullopt;
  return parse_real(fmt::format("{}e{}", digits, rest.substr(has_letter)));
}

}  // namespace farsolve::client
