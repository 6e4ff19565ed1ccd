#pragma once

#include <string_view>

#include "core/error.hpp"

namespace farsolve::client {

// How a matrix is to travel. An upload that has begun goes on in the form that it has.
enum class Coding {
  automatic,  // coded, if it is large, compresses, and so gets its answer sooner
  raw,
  coded,  // at any size, if it can be read in any order
};

inline Result<Coding> parse_coding(std::string_view name) {
  if (name == "auto") return Coding::automatic;
  if (name == "raw") return Coding::raw;
  if (name == "coded") return Coding::coded;
  return error(Code::invalid, "coding is auto, raw or coded, and not '{}'", name);
}

}  // namespace farsolve::client
