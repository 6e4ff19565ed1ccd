#include "numeric/low_rank/fine/tile_keeper.hpp"

#include "core/vectorize.hpp"
#include "numeric/low_rank/fine/digits.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// Of a fine tile's allowed error.
constexpr double kRoundingShare = 0.5;
// Of a dense tile's entries. Terms have half of the bytes, and the same arithmetic.
constexpr double kMostEntries = 0.8;
constexpr double kRoughestFineTolerance = 4e-6;

template <Scalar T, Entry E>
FARSOLVE_VECTORIZED Matrix<T> rounded_to(View<const E> a) {
  const Matrix<T> rounded(a.rows, a.cols);
  for (Index j = 0; j < a.cols; ++j)
    std::copy_n(as_reals(a).column(j), a.rows * kRealsIn<E>, as_reals<T>(rounded).column(j));
  return rounded;
}

}  // namespace

template <Entry E>
TileKeeper<E>::TileKeeper(Index blocks, Accuracy accuracy)
    : rough_(accuracy),
      fine_(accuracy_among(blocks, {accuracy.fine_tolerance, accuracy.bits, accuracy.least_norm})),
      tiles_(blocks) {}

template <Entry E>
double TileKeeper<E>::rough_error(double norm) const {
  return kTermsShare * rough_.allowed_error(norm);
}

template <Entry E>
double TileKeeper<E>::allowed_error(double norm) const {
  return fine_.tolerance > 0 ? std::min(fine_.allowed_error(norm), rough_error(norm)) : rough_error(norm);
}

template <Entry E>
CrossGoal TileKeeper<E>::goal(Index height, Index width) const {
  return {[this](double norm) { return allowed_error(norm); },
          Index(kMostEntries * double(height * width) / double(height + width))};
}

template <Entry E>
void TileKeeper<E>::give_up_a_digit() {
  fine_.tolerance = has_digits_to_spare() ? 10 * fine_.tolerance : 0;
}

template <Entry E>
bool TileKeeper<E>::has_digits_to_spare() const {
  return 10 * fine_.tolerance <= kRoughestFineTolerance;
}

template <Entry E>
void TileKeeper<E>::keep_diagonal(Index column, View<const E> rows) {
  with_rough_scalar<E>(rough_, [&]<class T>(T) {
    const Matrix<T> rounded = rounded_to<T, E>(rows);
    rough_ = accuracy_beside<T>(rounded, std::ssize(tiles_), rough_);
    const Tile<T> tile{{}, transpose_of<T>(rounded)};
    tiles_[column].rough = PackedTiles::pack<T>({&tile, 1}, kAllBits<T>);
  });
  if (fine_.tolerance > 0)
    tiles_[column].fine = FineTile::of_rows<E>(rows, kRoundingShare * fine_.allowed_error(1));
}

template <Entry E>
void TileKeeper<E>::keep_whole(Index column, View<const E> rows, bool may_have_low_rank) {
  if (fine_.tolerance > 0 && may_have_low_rank) {
    const Cross<E> cross = cross_of<E>(rows, goal(rows.rows, rows.cols));
    if (const auto terms = cross.rank_for(allowed_error(cross.norm))) {
      return keep_terms(column, cross.y(*terms), cross.x(*terms), cross.norm,
                        cross.rank_for(rough_error(cross.norm)).value());
    }
  }
  if (fine_.tolerance > 0) {
    double squares = 0;
    for (Index i = 0; i < rows.cols; ++i)
      squares += digits::sum_of_squares(as_reals(std::span(rows.column(i), rows.rows)));
    tiles_[column].fine =
        FineTile::of_rows<E>(rows, kRoundingShare * fine_.allowed_error(std::sqrt(squares)));
  }
  with_rough_scalar<E>(rough_, [&]<class T>(T) {
    keep_rough(column, transposed(compress<T>({{}, rounded_to<T, E>(rows)}, rough_)));
  });
}

template <Entry E>
void TileKeeper<E>::keep_terms(Index column, View<const E> x, View<const E> y, double norm,
                               Index rough_terms) {
  if (fine_.tolerance > 0)
    tiles_[column].fine = FineTile::of_terms<E>(x, y, kRoundingShare * fine_.allowed_error(norm));
  with_rough_scalar<E>(rough_, [&]<class T>(T) {
    const Tile<T> first{rounded_to<T, E>(x.col_range(0, rough_terms)),
                        transpose_of<T>(rounded_to<T, E>(y.col_range(0, rough_terms)))};
    keep_rough(column, compress<T>(first, rough_));
  });
}

template <Entry E>
template <Scalar T>
void TileKeeper<E>::keep_rough(Index column, const Tile<T>& tile) {
  tiles_[column].rough = PackedTiles::pack<T>({&tile, 1}, rough_);
}

template <Entry E>
Strip TileKeeper<E>::result() && {
  Strip strip{.fine_tolerance = fine_.tolerance};
  for (Forms& tile : tiles_) {
    strip.rough.push_back(std::move(tile.rough).value());
    if (fine_.tolerance > 0) strip.fine.push_back(std::move(tile.fine).value());
  }
  return strip;
}

template class TileKeeper<double>;
template class TileKeeper<Complex>;

}  // namespace farsolve::numeric::low_rank
