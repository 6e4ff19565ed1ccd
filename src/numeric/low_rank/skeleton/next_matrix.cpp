// The next matrix is D·(A + Σ updates)[skeletons, skeletons]·D, where D has the weights.
#include "numeric/low_rank/skeleton/merger.hpp"
#include "numeric/low_rank/skeleton/term.hpp"
#include "numeric/low_rank/skeleton/wire.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

// Of a tile's tolerance, for each group's rows of it.
constexpr double kRowsShare = 0.5;

Index width_of(const Merger& merger, Index block) {
  Index width = 0;
  for (const Index g : merger.members[block]) width += merger.survivors[g].size();
  return width;
}

// The diagonal tile has the largest entries, so it keeps all their digits.
template <Scalar T>
PackedTiles packed(const Tile<T>& tile, bool is_diagonal, Accuracy accuracy) {
  const Tile<T> kept = is_diagonal ? Tile<T>{{}, expand(tile)} : compress(tile, accuracy);
  if (is_diagonal) accuracy.bits = kAllBits<T>;
  return PackedTiles::pack<T>({&kept, 1}, accuracy);
}

template <Scalar T>
void weigh(View<T> block, std::span<const float> of_rows, std::span<const float> of_columns) {
  for (Index j = 0; j < block.cols; ++j) {
    for (Index i = 0; i < block.rows; ++i) block(i, j) *= RealOf<T>(of_rows[i] * of_columns[j]);
  }
}

// One tile above the other. The left factor is block diagonal, unless dense is less work.
template <Scalar T>
Tile<T> stacked(std::span<const Tile<T>> tiles) {
  Index rows = 0, rank = 0;
  for (const Tile<T>& tile : tiles) rows += tile.rows(), rank += tile.rank();
  const Index cols = tiles[0].cols();
  const bool dense = rank * (rows + cols) >= rows * cols;
  Tile<T> all{{}, Matrix<T>(dense ? rows : rank, cols)};
  if (!dense) all.left = Matrix<T>::zeros(rows, rank);
  for (Index top = 0, first = 0; const Tile<T>&tile : tiles) {
    const Matrix<T> right = dense ? expand(tile) : tile.right;
    copy<T>(right, all.right.row_range(first, first + right.rows));
    if (!dense && !tile.is_dense()) copy<T>(*tile.left, all.left->block(top, first, tile.rows(), right.rows));
    for (Index i = 0; !dense && tile.is_dense() && i < right.rows; ++i) (*all.left)(top + i, first + i) = 1;
    top += tile.rows(), first += right.rows;
  }
  return all;
}

}  // namespace

template <Scalar T>
std::vector<PackedTiles> remaining_rows(const Level& level, const Merger& merger, Index group,
                                        std::span<const Tile<T>> row, std::span<const Piece> pieces) {
  std::vector<Index> senders = level.neighbours[group];
  senders.insert(std::ranges::lower_bound(senders, group), group);
  check_senders(pieces, senders, group);
  validate(std::ssize(row) == level.groups(), "a block row has a tile for each block");
  std::vector<std::vector<Term<T>>> terms;  // by the group of their columns
  for (Index h = 0; h < level.groups(); ++h) {
    validate(row[h].rows() == level.width(group) && row[h].cols() == level.width(h),
             "a block row's tiles fit the level");
    terms.push_back({Term<T>::whole(row[h], h)});
  }
  for (const Piece& piece : pieces) {
    validate(piece.survivors() == merger.survivors[piece.from()], "pieces and merger are of one history");
    for (Index i = 0; const Part& part : piece.parts())
      terms[part.group].push_back({piece.row_tile<T>(i++), part.group, piece.rows(), part.rows});
  }

  const Survivors& own = merger.survivors[group];
  Accuracy accuracy = level.options.tiles;
  accuracy.tolerance *= kRowsShare;
  std::vector<PackedTiles> tiles;
  for (Index j = 0; j < merger.blocks(); ++j) {
    const auto values = Matrix<T>::zeros(own.size(), width_of(merger, j));
    for (Index first = 0; const Index h : merger.members[j]) {
      const Survivors& other = merger.survivors[h];
      const View<T> block = values.col_range(first, first + other.size());
      for (const Term<T>& term : terms[h]) term.add_to(block, own.rows, other.rows);
      weigh(block, own.weights, other.weights);
      first += other.size();
    }
    tiles.push_back(packed<T>({{}, values}, std::ranges::count(merger.members[j], group) > 0, accuracy));
  }
  return tiles;
}

template <Scalar T>
PackedTiles merged_tile(const Level& level, const Merger& merger, Index i, Index j,
                        std::span<const PackedTiles> rows) {
  validate(rows.size() == merger.members[i].size(), "a merged tile has the rows of each member");
  std::vector<Tile<T>> tiles;
  for (const Index g : merger.members[i]) {
    const PackedTiles& of_group = rows[tiles.size()];
    check_shape(of_group, 0, merger.survivors[g].size(), width_of(merger, j));
    tiles.push_back(of_group.unpack<T>(0));
  }
  return packed<T>(stacked<T>(tiles), i == j, level.options.tiles);
}

#define INSTANTIATE(T)                                                                                   \
  template std::vector<PackedTiles> remaining_rows<T>(const Level&, const Merger&, Index,                \
                                                      std::span<const Tile<T>>, std::span<const Piece>); \
  template PackedTiles merged_tile<T>(const Level&, const Merger&, Index, Index,                         \
                                      std::span<const PackedTiles>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
