#include "numeric/low_rank/skeleton/elimination.hpp"

#include "numeric/low_rank/compression/pivoted_cholesky.hpp"
#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// A row outside the redundant ones takes a pivot from them if its entry is so many times larger.
constexpr float kThreshold = 10;
// A smaller pivot is the root's to judge. The matrix's largest entries are about 1.
constexpr float kLeastPivot = 1e-5f;
// Pivots are sound without a tournament if no multiplier is larger, and X_rr⁻¹ shows no pivot under the
// least.
// Once a tournament has removed the worst, more is allowed: a further one costs a third of the task, and
// finds only a row or two that are a little over.
constexpr double kHarmlessMultiplier = 30, kBearableMultiplier = 100;
constexpr Index kMostTournaments = 6;
// Of more rows, a core is quicker to compress from samples.
constexpr Index kSmallCore = 160;

template <Scalar T>
Matrix<T> scaled_identity(Index size, float value) {
  const auto identity = Matrix<T>::zeros(size, size);
  for (Index i = 0; i < size; ++i) identity(i, i) = value;
  return identity;
}

// The right factors, one above the other. For the tiles' rows they stand in products and in tournaments.
template <Scalar T>
Matrix<T> stacked_rights(const std::vector<Tile<T>>& tiles) {
  Index rows = 0;
  for (const Tile<T>& tile : tiles) rows += tile.rank();
  const Matrix<T> stacked(rows, tiles[0].cols());
  for (Index top = 0; const Tile<T>& tile : tiles) {
    copy<T>(tile.right, stacked.row_range(top, top + tile.rank()));
    top += tile.rank();
  }
  return stacked;
}

// The blocks of X. Those of the far unknowns are under the tolerance, and count as zero.
template <Scalar T>
struct Decoupled {
  Matrix<T> rr;
  std::vector<Tile<T>> nr, rn_transposed;
};

template <Scalar T>
Decoupled<T> decouple(const Interpolation<T>& id, const LiveMatrix<T>& live, std::span<const Part> halo,
                      Accuracy allowed) {
  const auto reduced = [&](Tile<T> tile) {
    (tile.is_dense() ? tile.right : *tile.left) = id.reduced(tile.row_factor());
    return transposed(tile);
  };
  const Matrix<T> rows = transpose_of<T>(id.reduced(live.diagonal()));  // (A_rg − Tᵀ·A_sg)ᵀ
  Decoupled<T> x{transpose_of<T>(id.reduced(rows)),
                 {reduced({{}, transpose_of<T>(gather_rows<T>(live.diagonal(), id.skeleton))})},
                 {{{}, gather_rows<T>(rows, id.skeleton)}}};
  for (const Part& part : halo) {
    x.nr.push_back(compress(reduced(live.in_column(part)), allowed));
    x.rn_transposed.push_back(compress(reduced(live.in_row(part)), allowed));
  }
  return x;
}

// The rows of `own` that lose a tournament against the near rows, and against the least pivot.
template <Scalar T>
std::vector<Index> losers(const Matrix<T>& own, const std::vector<Tile<T>>& near) {
  const Index r = own.rows, outsider = r;
  const Matrix<T> rivals = stacked_rights(near);
  for (auto& number : rivals.buffer().template as<RealOf<T>>()) number /= kThreshold;
  const std::array<Proposal<T>, 3> proposals{
      {{complement_of({}, r), own},
       {std::vector(rivals.rows, outsider), rivals},
       {std::vector(r, outsider), scaled_identity<T>(r, kLeastPivot)}}};
  std::vector<Index> winners = merge<T>(proposals).ids;
  std::ranges::sort(winners);
  return complement_of(winners, r);
}

// The rows of a small matrix that span the others.
template <Scalar T, Entry E = EntryOf<T>>
Tile<T> truncated(const Matrix<T>& a, Accuracy accuracy) {
  const Matrix<E> exact = converted<E>(a), columns = adjoint<E>(exact);
  PivotedCholesky<E> gram(product<E>(exact, columns));
  const double allowed = std::norm(accuracy.allowed_error(std::sqrt(gram.residual())));
  gram.template resolve<T>(columns, allowed);
  while (gram.residual() > allowed) gram.step();
  return {converted<T>(gram.interpolation()), gather_rows<T>(a, gram.pivots())};
}

// L·core·Uᵀ, where L and U are the tiles' left factors. They change no norm much, so the core is compressed.
template <Scalar T>
Tile<T> between(const Tile<T>& lower, const Matrix<T>& core, const Tile<T>& upper_transposed,
                Accuracy accuracy) {
  Tile<T> tile =
      core.rows > kSmallCore && core.cols > 0 ? compress<T>({{}, core}, accuracy) : truncated(core, accuracy);
  if (upper_transposed.left) tile.right = product<T>(tile.right, transpose_of<T>(*upper_transposed.left));
  if (lower.left) tile.left = tile.left ? product<T>(*lower.left, *tile.left) : *lower.left;
  return tile.entries() < tile.rows() * tile.cols() ? tile : Tile<T>{{}, expand(tile)};
}

}  // namespace

template <Scalar T>
std::optional<Elimination<T>> eliminate_soundly(Interpolation<T>& id, const LiveMatrix<T>& live,
                                                std::span<const Part> halo, Accuracy allowed) {
  for (Index turn = 0; turn < kMostTournaments && !id.redundant.empty(); ++turn) {
    const Decoupled<T> x = decouple(id, live, halo, allowed);
    Elimination<T> result{scaled_identity<T>(x.rr.rows, 1), x.nr, x.rn_transposed};
    const Matrix<T> multipliers = stacked_rights(x.nr);
    const SquareLu<T> lu(x.rr);
    lu.solve_from_right(result.inverse);
    lu.solve_from_right(multipliers);
    for (Index top = 0; Tile<T> & tile : result.lower) {
      tile.right = Matrix<T>::copy_of(multipliers.row_range(top, top + tile.rank()));
      top += tile.rank();
    }
    const double largest = max_abs<T>(multipliers), inverse = max_abs<T>(result.inverse);
    if (largest <= (turn == 0 ? kHarmlessMultiplier : kBearableMultiplier) && inverse * kLeastPivot <= 1)
      return result;

    std::vector<Index> unsound;
    std::ranges::set_union(losers(x.rr, x.nr), losers(transpose_of<T>(x.rr), x.rn_transposed),
                           std::back_inserter(unsound));
    if (unsound.empty()) return std::isfinite(largest + inverse) ? std::optional(result) : std::nullopt;
    id.keep(unsound);
  }
  return std::nullopt;
}

template <Scalar T>
std::vector<std::vector<Tile<T>>> schur_update(const Elimination<T>& elimination, Accuracy accuracy) {
  const Matrix<T> left = stacked_rights(elimination.lower);
  const Matrix<T> right = transpose_of<T>(stacked_rights(elimination.upper_transposed));
  const auto cores = Matrix<T>::zeros(left.rows, right.cols);
  multiply<T>(cores, Accumulation::subtract, left, right);
  std::vector<std::vector<Tile<T>>> update;
  for (Index top = 0; const Tile<T>& lower : elimination.lower) {
    std::vector<Tile<T>>& row = update.emplace_back();
    for (Index first = 0; const Tile<T>& upper : elimination.upper_transposed) {
      row.push_back(between<T>(lower, Matrix<T>::copy_of(cores.block(top, first, lower.rank(), upper.rank())),
                               upper, accuracy));
      first += upper.rank();
    }
    top += lower.rank();
  }
  return update;
}

#define INSTANTIATE(T)                                                                                 \
  template std::optional<Elimination<T>> eliminate_soundly<T>(Interpolation<T>&, const LiveMatrix<T>&, \
                                                              std::span<const Part>, Accuracy);        \
  template std::vector<std::vector<Tile<T>>> schur_update<T>(const Elimination<T>&, Accuracy);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
