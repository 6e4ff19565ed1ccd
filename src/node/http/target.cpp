#include "node/http/target.hpp"

#include "core/digest.hpp"

namespace farsolve::node {
namespace {

// Each costs far more than its bytes, and is kept while a stranger's token is looked up.
constexpr std::size_t kMaxSegments = 32, kMaxParameters = 32;

std::vector<std::string_view> split(std::string_view text, char separator) {
  std::vector<std::string_view> pieces;
  for (std::size_t begin = 0, end = 0; end != text.npos; begin = end + 1) {
    end = text.find(separator, begin);
    pieces.push_back(text.substr(begin, end - begin));
  }
  return pieces;
}

std::string unescape(std::string_view text) {
  const auto pieces = split(text, '%');
  std::string plain(pieces.front());
  for (const std::string_view piece : std::span(pieces).subspan(1)) {
    const auto byte = from_hex(piece.substr(0, 2));
    if (!byte || byte->size() != 1) throw Failure(error(Code::invalid, "the URL has a malformed escape"));
    plain.append(byte.value()).append(piece.substr(2));
  }
  return plain;
}

}  // namespace

void parse_target(std::string_view target, HttpRequest& request) {
  // RFC 9112 lets it be a whole URL.
  if (const std::size_t scheme = target.find("://"); !target.starts_with('/') && scheme != target.npos)
    target.remove_prefix(std::min(target.size(), target.find_first_of("/?", scheme + 3)));
  const auto halves = split(target, '?');
  const auto segments = split(halves.front(), '/');
  if (segments.size() > kMaxSegments) throw Failure(error(Code::invalid, "the URL has too many segments"));
  for (const std::string_view segment : std::span(segments).subspan(1))
    request.path.push_back(unescape(segment));
  if (halves.size() < 2) return;
  const auto pairs = split(halves[1], '&');
  if (pairs.size() > kMaxParameters) throw Failure(error(Code::invalid, "the URL has too many parameters"));
  for (const std::string_view pair : pairs) {
    const auto sides = split(pair, '=');
    request.query[unescape(sides.front())] = sides.size() > 1 ? unescape(sides[1]) : "";
  }
}

}  // namespace farsolve::node
