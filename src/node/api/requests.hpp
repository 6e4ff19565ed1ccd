#pragma once

#include <charconv>
#include <string>

#include "node/api/documents.hpp"
#include "node/http/server.hpp"

// What the API's routes share. Problems are thrown as Failure.
namespace farsolve::node {

inline HttpReply reply_with(const Json& document = Json::object()) {
  return {200, "application/json",
          Buffer::copy_of(document.dump(-1, ' ', false, Json::error_handler_t::replace))};
}

inline std::string parameter(const HttpRequest& request, const std::string& name,
                             const std::string& otherwise = {}) {
  return request.query.contains(name) ? request.query.at(name) : otherwise;
}

template <class Number>
Number parse_number(std::string_view name, std::string_view text) {
  Number number{};
  const auto [end, problem] = std::from_chars(text.begin(), text.end(), number);
  if (problem == std::errc() && end == text.end() && number >= 0) return number;
  throw Failure(error(Code::invalid, "{} must be a number that is not negative", name));
}

}  // namespace farsolve::node
