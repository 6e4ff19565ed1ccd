#pragma once

#include <string>

#include "client/generated.hpp"

namespace farsolve::cli {

// Machine `index` of `count`, counting from 0.
struct Share {
  Index index = 0;
  Index count = 1;

  // From "I/N"; empty is everything.
  static Result<Share> parse(const std::string& text);
  // Its consecutive rows of an n x n matrix, in whole parts.
  client::RowRange rows(Index n) const;
};

}  // namespace farsolve::cli
