// Strong skeletonisation of one group: section 3.1 of the paper that level.hpp names.
#include "numeric/low_rank/skeleton/task.hpp"

#include <set>

#include "numeric/low_rank/skeleton/interpolation.hpp"
#include "numeric/low_rank/skeleton/live_matrix.hpp"
#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// Of a group. With a larger skeleton, the task would cost more than it saves.
constexpr double kLargestSkeleton = 0.8;
// A row outside the redundant ones takes a pivot from them if its entry is so many times larger.
constexpr float kThreshold = 10;
// Pivots are sound without that contest if no multiplier exceeds the first, and no entry of X_rr⁻¹ the
// second.
constexpr double kHarmlessMultiplier = 30, kHarmlessInverse = 1e5;
// A smaller pivot is the root's to judge. The matrix's largest entries are about 1.
constexpr float kLeastPivot = 1e-5f;
constexpr Index kMostContests = 6;

// Later colours have fewer live neighbours.
Index halo_size(const Level& level, Index group) {
  const Options& o = level.options;
  const auto first = std::min(Index(o.halo * double(level.width(group))), o.most_halo);
  return first - first * level.colours[group] / (2 * std::max<Index>(o.colours - 1, 1));
}

template <Scalar T>
Matrix<T> side_by_side(const Matrix<T>& left, const Matrix<T>& right) {
  const Matrix<T> both(left.rows, left.cols + right.cols);
  copy<T>(left, both.col_range(0, left.cols));
  copy<T>(right, both.col_range(left.cols, both.cols));
  return both;
}

template <Scalar T>
Matrix<T> scaled_identity(Index size, float value) {
  const auto identity = Matrix<T>::zeros(size, size);
  for (Index i = 0; i < size; ++i) identity(i, i) = value;
  return identity;
}

// The blocks of X. Those of the far unknowns are under the tolerance, and count as zero.
template <Scalar T>
struct Decoupled {
  Matrix<T> rr, nr, rn;
};

template <Scalar T>
Decoupled<T> decouple(const Interpolation<T>& id, const Matrix<T>& diagonal, const Matrix<T>& in_row,
                      const Matrix<T>& in_column) {
  const Matrix<T> columns = id.reduced(transpose_of<T>(diagonal));  // (A_gr − A_gs·T)ᵀ
  return {id.reduced(transpose_of<T>(columns)),
          transpose_of<T>(side_by_side(gather_columns<T>(columns, id.skeleton), id.reduced(in_column))),
          side_by_side(id.reduced(gather_columns<T>(diagonal, id.skeleton)), id.reduced(in_row))};
}

// The rows of `own` that lose a tournament against the near rows, and against the least pivot.
template <Scalar T>
std::vector<Index> losers(const Matrix<T>& own, const Matrix<T>& near) {
  const Index r = own.rows, outsider = r;
  const auto handicapped = Matrix<T>::copy_of(near);
  for (float& number : handicapped.buffer().template as<float>()) number /= kThreshold;
  const std::array<Proposal<T>, 3> proposals{
      {{complement_of({}, r), own},
       {std::vector(near.rows, outsider), handicapped},
       {std::vector(r, outsider), scaled_identity<T>(r, kLeastPivot)}}};
  std::vector<Index> winners = merge<T>(proposals).ids;
  std::ranges::sort(winners);
  return complement_of(winners, r);
}

template <Scalar T>
struct Elimination {
  Matrix<T> inverse, lower, upper;  // X_rr⁻¹, X_nr·X_rr⁻¹ and X_rn
};

// An unknown whose row or column has no sound pivot among the redundant ones joins the skeleton.
template <Scalar T>
Elimination<T> eliminate_soundly(Interpolation<T>& id, const LiveMatrix<T>& live, std::vector<Part>& halo) {
  const Matrix<T> in_row = live.in_row(halo), in_column = live.in_column(halo);
  for (Index contest = 0; contest < kMostContests && !id.redundant.empty(); ++contest) {
    const Decoupled<T> x = decouple(id, live.diagonal(), in_row, in_column);
    const SquareLu<T> lu(x.rr);
    const Elimination<T> result{scaled_identity<T>(x.rr.rows, 1), Matrix<T>::copy_of(x.nr), x.rn};
    lu.solve_from_right(result.inverse);
    lu.solve_from_right(result.lower);
    const double multiplier = max_abs<T>(result.lower), inverse = max_abs<T>(result.inverse);
    if (multiplier <= kHarmlessMultiplier && inverse <= kHarmlessInverse) return result;

    std::vector<Index> unsound;
    std::ranges::set_union(losers(x.rr, x.nr), losers(transpose_of<T>(x.rr), transpose_of<T>(x.rn)),
                           std::back_inserter(unsound));
    if (unsound.empty() && std::isfinite(multiplier + inverse)) return result;
    if (unsound.empty()) break;
    id.keep(unsound);
  }
  const Index m = live.diagonal().rows;
  id = Interpolation<T>::none(m), halo = {};
  return {Matrix<T>(0, 0), Matrix<T>(m, 0), Matrix<T>(0, m)};
}

// An error in a skeleton row reaches every row that leans on it: the weight is the norm of [1, T_s:].
template <Scalar T>
Survivors survivors_of(Index group, const Interpolation<T>& id) {
  Survivors survivors{{group, id.skeleton}};
  for (const float square : squares_of_rows<T>(transpose_of<T>(id.mix)))
    survivors.weights.push_back(rounded_weight(std::sqrt(1 + square)));
  return survivors;
}

// −X_nr·X_rr⁻¹·X_rn, in tiles that go to the groups of their rows and of their columns.
template <Scalar T>
std::vector<Piece> pieces_of(const Level& level, const Survivors& survivors, const std::vector<Part>& halo,
                             const GroupFactors::Blocks<T>& blocks) {
  std::vector<Part> near{survivors};
  near.insert(near.end(), halo.begin(), halo.end());
  if (blocks.inverse.rows == 0) near.clear();
  std::map<std::pair<Index, Index>, Tile<T>> update;
  for (std::size_t i = 0; i < near.size(); ++i) {
    for (std::size_t j = 0; j < near.size(); ++j) {
      const Tile<T> tile{{}, Matrix<T>(near[i].size(), near[j].size())};
      multiply<T>(tile.right, Accumulation::set_negated, blocks.lower[i].right, blocks.upper[j].right);
      update[{near[i].group, near[j].group}] = compress(tile, level.options.tiles);
    }
  }

  const Index group = survivors.group;
  std::ranges::sort(near, {}, &Part::group);
  std::set<Index> receivers(level.neighbours[group].begin(), level.neighbours[group].end());
  receivers.insert(group);
  std::vector<Piece> pieces;
  for (const Index h : receivers) {
    const auto parts = std::span(near).first(update.contains({h, h}) ? near.size() : 0);
    std::vector<Tile<T>> tiles;
    for (const Part& part : parts) tiles.push_back(update[{h, part.group}]);
    for (const Part& part : parts) {
      if (level.precedes(group, h)) tiles.push_back(update[{part.group, h}]);
    }
    pieces.push_back(Piece::pack<T>(level, survivors, h, parts, tiles));
  }
  return pieces;
}

template <Scalar T>
GroupFactors::Blocks<T> cut_by_part(const Interpolation<T>& id, const Elimination<T>& elimination,
                                    const std::vector<Part>& halo) {
  GroupFactors::Blocks<T> blocks{transpose_of<T>(id.mix), elimination.inverse};
  for (Index i = 0, first = 0; i <= std::ssize(halo); ++i) {
    const Index end = first + (i == 0 ? std::ssize(id.skeleton) : halo[i - 1].size());
    blocks.lower.push_back({{}, Matrix<T>::copy_of(elimination.lower.row_range(first, end))});
    blocks.upper.push_back({{}, Matrix<T>::copy_of(elimination.upper.col_range(first, end))});
    first = end;
  }
  return blocks;
}

}  // namespace

template <Scalar T>
Outcome eliminate(const Level& level, const Surroundings<T>& surroundings, std::span<const Piece> pieces) {
  const Index group = surroundings.group;
  check_senders(pieces, level.earlier_neighbours(group), group);
  const LiveMatrix<T> live(level, surroundings, pieces);
  Random random(1 + level.groups() + group);

  std::vector<Part> halo = live.choose_halo(halo_size(level, group));
  // [A_rf, A_frᵀ] ≈ Tᵀ·[A_sf, A_fsᵀ]
  Interpolation<T> id = interpolate<T>(live.far_field(halo, random), level.options.tolerance,
                                       Index(kLargestSkeleton * double(level.width(group))), random);
  if (id.redundant.empty()) halo.clear();
  // X_nn −= X_nr·X_rr⁻¹·X_rn
  const Elimination<T> elimination = eliminate_soundly(id, live, halo);
  const GroupFactors::Blocks<T> blocks = cut_by_part(id, elimination, halo);
  const Survivors survivors = survivors_of(group, id);
  return {GroupFactors::pack<T>(level, survivors, halo, blocks),
          pieces_of<T>(level, survivors, halo, blocks)};
}

#define INSTANTIATE(T) \
  template Outcome eliminate<T>(const Level&, const Surroundings<T>&, std::span<const Piece>);
FARSOLVE_FOR_EACH_SINGLE(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
