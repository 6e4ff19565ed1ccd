#include "job/worker/low_rank/near_tiles.hpp"

#include "numeric/low_rank/fine/strip.hpp"

namespace farsolve::job::low_rank {
namespace {

using numeric::Matrix;
using numeric::View;
using numeric::low_rank::NearTile;

// A run has columns of several pieces, about two pieces' worth.
constexpr double kShareOfRun = 0.7;
// With more, a near tile's rows are quicker to take from its entries (journal/4021).
constexpr Index kMostTerms = 64;
// No product of these scales with a term's is out of range.
constexpr int kMostExponent = 250;

// |re| + |im|, and its square, bound the modulus and its square.
double size_at(const double* numbers, Index i, Index parts) {
  return parts == 1 ? std::abs(numbers[i]) : std::abs(numbers[2 * i]) + std::abs(numbers[2 * i + 1]);
}

std::vector<double> scaled(std::span<const double> numbers, std::span<const codec::Small> exponents) {
  std::vector<double> products(exponents.size());
  for (std::size_t i = 0; i < products.size(); ++i)
    products[i] = numbers[i] * numeric::power_of_two(exponents[i]);
  return products;
}

// The fewest of the first terms with which no row errs by a weighted norm of over 1, if all of them do.
std::optional<Index> terms_needed(const codec::Factors& factors, std::span<const double> row_weights,
                                  std::span<const double> col_weights) {
  if (factors.log_error == codec::kUnknownError) return std::nullopt;
  const Index parts = factors.shape.parts;
  const std::vector<double> rows = scaled(row_weights, factors.scales.rows),
                            cols = scaled(col_weights, factors.scales.cols);
  double error = std::ldexp(double(parts), factors.log_error) * std::ranges::max(rows) *
                 std::sqrt(numeric::low_rank::digits::sum_of_squares(cols));
  if (!(error <= 1)) return std::nullopt;
  std::vector<double> sizes(cols.size());
  for (Index term = factors.rank; term-- > 0;) {
    double largest = 0;
    for (Index i = 0; i < std::ssize(rows); ++i)
      largest = std::max(largest, rows[i] * size_at(factors.u(term), i, parts));
    for (Index j = 0; j < std::ssize(cols); ++j) sizes[j] = cols[j] * size_at(factors.v(term), j, parts);
    error += largest * std::sqrt(numeric::low_rank::digits::sum_of_squares(sizes));
    if (!(error <= 1)) return term + 1;
  }
  return 0;
}

template <numeric::Entry E>
E entry_at(const double* numbers, Index i, codec::Part part) {
  if constexpr (std::is_same_v<E, double>) {
    return numbers[i];
  } else {
    return part == codec::Part::whole  ? E(numbers[2 * i], numbers[2 * i + 1])
           : part == codec::Part::real ? E(numbers[i], 0)
                                       : E(0, numbers[i]);
  }
}

}  // namespace

// Puts the pieces of each tile together.
template <numeric::Entry E>
class NearTiles::Assembly {
 public:
  Assembly(const NearTiles& of, Index part, const Visit<E>& visit)
      : of_(of),
        shape_(of.rows_.shape()),
        first_row_(shape_.start(part)),
        height_(shape_.rows_in(part)),
        visit_(visit) {}

  bool serves(const matrix::Piece& piece) {
    move_to(piece.first_col);
    const auto needed =
        of_.has_extreme_scales_
            ? std::nullopt
            : terms_needed(*piece.factors, std::span(of_.of_rows_.weights).subspan(piece.first_row),
                           std::span(of_.of_cols_.weights).subspan(piece.first_col));
    needed_ = needed.value_or(0);
    return needed && terms_ + needed_ <= kMostTerms;
  }

  void take(const matrix::Piece& piece) {
    move_to(piece.first_col);
    if (piece.factors) return take_terms(piece);
    if (std::ranges::all_of(piece.numbers, [](double number) { return number == 0; })) return;
    if (piece.rows == height_ && piece.part == codec::Part::whole) {
      const auto entries = reinterpret_cast<const E*>(piece.numbers.data());
      return visit_(piece.first_col, {.entries = {entries, piece.cols, height_, piece.cols}});
    }
    if (!entries_.data) entries_ = Matrix<E>::zeros(width_, height_);
    for (Index i = 0; i < piece.rows; ++i) {
      E* const row = &entries_(piece.first_col - first_col_, piece.first_row - first_row_ + i);
      for (Index j = 0; j < piece.cols; ++j)
        row[j] += entry_at<E>(piece.numbers.data(), i * piece.cols + j, piece.part);
    }
  }

  void end_tile() {
    NearTile<E> tile = NearTile<E>::with_terms(terms_, height_, width_);
    for (Index first = 0; const Terms& some : pieces_) {
      for (Index i = 0; i < some.u.cols; ++i)
        std::copy_n(some.u.column(i), some.u.rows, &tile.u(first, some.row + i));
      for (Index j = 0; j < some.v.cols; ++j)
        std::copy_n(some.v.column(j), some.v.rows, &tile.v(first, some.col + j));
      first += some.u.rows;
    }
    tile.entries = entries_;
    if (terms_ > 0 || entries_.data) visit_(first_col_, tile);
    pieces_.clear(), terms_ = 0, entries_ = {};
  }

 private:
  struct Terms {
    Index row, col;
    Matrix<E> u, v;
  };

  void move_to(Index column) {
    if (column < first_col_ + width_) return;
    end_tile();
    const Index cluster = shape_.cols.group_at(column);
    first_col_ = shape_.cols.start(cluster), width_ = shape_.cols.size_of(cluster);
  }

  void take_terms(const matrix::Piece& piece) {
    if (needed_ == 0) return;
    const codec::Factors& factors = *piece.factors;
    const Terms& some = pieces_.emplace_back(Terms{piece.first_row - first_row_,
                                                   piece.first_col - first_col_,
                                                   {needed_, piece.rows},
                                                   {needed_, piece.cols}});
    const std::vector<double> rows = scaled(std::span(of_.of_rows_.factors).subspan(piece.first_row),
                                            factors.scales.rows),
                              cols = scaled(std::span(of_.of_cols_.factors).subspan(piece.first_col),
                                            factors.scales.cols);
    const codec::Part of_v = piece.part == codec::Part::whole ? piece.part : codec::Part::real;
    for (Index term = 0; term < needed_; ++term) {
      for (Index i = 0; i < piece.rows; ++i)
        some.u(term, i) = entry_at<E>(factors.u(term), i, piece.part) * rows[i];
      for (Index j = 0; j < piece.cols; ++j)
        some.v(term, j) = entry_at<E>(factors.v(term), j, of_v) * cols[j];
    }
    terms_ += needed_;
  }

  const NearTiles& of_;
  const matrix::Shape& shape_;
  const Index first_row_, height_;
  const Visit<E>& visit_;
  Index first_col_ = 0, width_ = 0;  // of this tile
  std::vector<Terms> pieces_;
  Index terms_ = 0;
  Matrix<E> entries_;
  Index needed_ = 0;  // of the piece that has just served
};

NearTiles::NearTiles(const matrix::Rows& rows, const numeric::low_rank::Analysis& analysis,
                     const numeric::low_rank::Accuracy& accuracy)
    : rows_(rows) {
  using namespace numeric::low_rank;
  const Tiling& tiling = analysis.tiling;
  const auto side = [&](const matrix::Division& stored, std::span<const Index> members,
                        std::span<const int> exponents, const Untying& untying, double allowed) {
    Side made{std::vector<double>(tiling.n()), std::vector<double>(tiling.n())};
    for (Index position = 0; const Index member : members) {
      has_extreme_scales_ |= std::abs(exponents[member]) > kMostExponent;
      const double factor =
          numeric::power_of_two(std::clamp(exponents[member], -kMostExponent, kMostExponent));
      made.factors[stored.position_of(member)] = factor;
      made.weights[stored.position_of(member)] =
          factor * untying.magnification_at(position++).value_or(1) / allowed;
    }
    return made;
  };
  of_rows_ = side(rows.shape().rows, tiling.rows, analysis.balancing.row_exponents, analysis.untying,
                  kShareOfRun * least_error_of_runs(tiling, accuracy));
  of_cols_ =
      side(rows.shape().cols, tiling.columns, analysis.balancing.col_exponents, analysis.column_untying, 1);
}

template <numeric::Entry E>
void NearTiles::scan(const matrix::Part& part, const Visit<E>& visit) const {
  validate(is_below(part.index, rows_.shape().parts()), "a part is in the matrix");
  Assembly<E> assembly(*this, part.index, visit);
  rows_.source().for_each_piece(part, std::bind_front(&Assembly<E>::serves, &assembly),
                                std::bind_front(&Assembly<E>::take, &assembly), {});
  offload(Lane::compute, [&] { assembly.end_tile(); });
}

template void NearTiles::scan<double>(const matrix::Part&, const Visit<double>&) const;
template void NearTiles::scan<numeric::Complex>(const matrix::Part&, const Visit<numeric::Complex>&) const;

}  // namespace farsolve::job::low_rank
