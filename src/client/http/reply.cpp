#include "client/http/reply.hpp"

#include "core/api/http_status.hpp"

namespace farsolve::client {
namespace {

constexpr Index kMaxDepth = 32;

// The library copies and prints a document by recursion. Its own way to count takes quadratic time on a list.
bool is_shallow(std::string_view text) {
  Index depth = 0;
  bool quoted = false;
  for (std::size_t at = 0; at < text.size() && depth <= kMaxDepth; ++at) {
    const char c = text[at];
    if (c == '\\') ++at;
    if (c == '"') quoted = !quoted;
    if (!quoted) depth += (c == '[' || c == '{') - (c == ']' || c == '}');
  }
  return depth <= kMaxDepth;
}

}  // namespace

std::string encode(const Json& document, int indent) {
  return document.dump(indent, ' ', false, Json::error_handler_t::replace);
}

Error unexpected_reply() { return error(Code::unavailable, "the endpoint does not speak farsolve's API"); }

Result<Json> decode(const Reply& reply) {
  Json document;
  if (is_shallow(reply.body)) document = Json::parse(reply.body.empty() ? "{}" : reply.body, nullptr, false);
  if (!document.is_object()) return unexpected_reply();
  if (reply.status == 200) return document;
  const Json& message = document["message"];
  return Error{code_of_http_status(reply.status),
               message.is_string() ? message.get<std::string>() : reply.body};
}

Result<Json> decode_health(const Reply& reply) {
  const Result<Json> health = decode(reply);
  if (!health) return health;
  const bool typed = health->value("quorum", Json(false)).is_boolean() &&
                     health->value("without_quorum_s", Json(0)).is_number();
  return typed ? health : unexpected_reply();
}

}  // namespace farsolve::client
