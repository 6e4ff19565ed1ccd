#pragma once

#include <string>

#include "client/rows/row_source.hpp"
#include "core/api/parts.hpp"

namespace farsolve::cli {

// Machine `index` of `count`, counting from 0.
struct Share {
  Index index = 0;
  Index count = 1;

  // From "I/N"; empty is everything.
  static Result<Share> parse(const std::string& text);
  // Its consecutive rows of a matrix, in whole parts.
  client::RowRange rows(const MatrixParts& parts) const;
};

}  // namespace farsolve::cli
