#pragma once

#include <string_view>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::client {

// How a matrix is to travel. An upload that has begun goes on in the form that it has.
enum class Coding {
  automatic,  // coded, if it is large, compresses, and so gets its answer sooner
  raw,
  coded,  // at any size
};

// A smaller matrix compresses less, costs more to code, and has too few strips to spread (journal/3711).
inline constexpr Bytes kLeastCoded = kGiB;

inline Result<Coding> parse_coding(std::string_view name) {
  if (name == "auto") return Coding::automatic;
  if (name == "raw") return Coding::raw;
  if (name == "coded") return Coding::coded;
  return error(Code::invalid, "coding is auto, raw or coded, and not '{}'", name);
}

}  // namespace farsolve::client
