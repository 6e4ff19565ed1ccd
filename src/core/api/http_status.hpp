#pragma once

#include <array>
#include <string_view>

#include "core/error.hpp"

namespace farsolve {

// How an Error's code appears in the HTTP API.
struct HttpError {
  Code code;
  int status;
  std::string_view name;
};

// A code or status that is not here counts as the first.
inline constexpr std::array<HttpError, 10> kHttpErrors = {{{Code::unavailable, 503, "unavailable"},
                                                           {Code::invalid, 400, "invalid"},
                                                           {Code::unauthenticated, 401, "unauthenticated"},
                                                           {Code::denied, 403, "denied"},
                                                           {Code::not_found, 404, "not_found"},
                                                           {Code::conflict, 409, "conflict"},
                                                           {Code::failed, 410, "failed"},
                                                           {Code::corrupt, 422, "corrupt"},
                                                           {Code::over_quota, 429, "over_quota"},
                                                           {Code::no_space, 507, "no_space"}}};

constexpr HttpError http_error_of(Code code) {
  for (const HttpError& known : kHttpErrors) {
    if (known.code == code) return known;
  }
  return kHttpErrors.front();
}

constexpr Code code_of_http_status(int status) {
  for (const HttpError& known : kHttpErrors) {
    if (known.status == status) return known.code;
  }
  return kHttpErrors.front().code;
}

}  // namespace farsolve
