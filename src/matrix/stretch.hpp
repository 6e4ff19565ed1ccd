#pragma once

#include <array>
#include <optional>

#include "matrix/sources/source.hpp"

namespace farsolve::matrix {

// The columns that a product is with: all, or some bands of a matrix that has a cut. Its X has only their
// rows.
struct Stretch {
  Index first_band = 0, end_band = kMaxOrder;
  Index first_col = 0, end_col = kMaxOrder;

  Index cols(Index n) const { return std::min(end_col, n) - first_col; }
  TileScan scan() const { return {.first_band = first_band, .end_band = end_band}; }
  bool operator==(const Stretch&) const = default;
};

using Halves = std::array<Stretch, 2>;

// Nothing unless there is a cut, whose bands make two halves of about one size.
inline std::optional<Halves> halves_of(const codec::Cut* cut) {
  constexpr double kLeastShare = 0.4;
  for (Index band = 1; cut && band < cut->bands(); ++band) {
    const auto start = [&](Index one) { return cut->cols().start(cut->first_cluster(one)); };
    const Index col = start(band), n = cut->n();
    if (col + start(band + 1) < n) continue;  // the next is nearer to the middle
    if (double(std::min(col, n - col)) < kLeastShare * double(n)) break;
    return Halves{{{0, band, 0, col}, {band, cut->bands(), col, n}}};
  }
  return std::nullopt;
}

}  // namespace farsolve::matrix
