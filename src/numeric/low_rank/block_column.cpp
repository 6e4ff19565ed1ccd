#include "numeric/low_rank/block_column.hpp"

#include <map>
#include <numeric>

#include "numeric/lu/tournament.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// A tile takes the updates of so many steps at once. Fewer would cost more recompressions, and more would
// keep more multipliers in memory.
constexpr Index kDeferredSteps = 16;
// The next panel waits for a column's last recompression, so those before its turn get ever shorter: the last
// long one comes this many steps before, and has the time of these steps to end in.
constexpr Index kStepsAfterLong = 8, kLastSteps = 2;
constexpr Index kEntriesAtOnce = 300'000;

std::vector<Index> positions_from(Index first, Index count) {
  std::vector<Index> positions(count);
  std::iota(positions.begin(), positions.end(), first);
  return positions;
}

std::optional<Index> find_in(const std::vector<Index>& sorted, Index position) {
  const auto at = std::ranges::lower_bound(sorted, position);
  if (at == sorted.end() || *at != position) return std::nullopt;
  return at - sorted.begin();
}

// Where the row that a step's swaps bring to `position` was before them.
Index source_of(const Pivots& pivots, Index position) {
  if (const auto i = find_in(pivots.losers, position)) return pivots.winners[*i];
  if (const auto i = find_in(pivots.winners, position)) return pivots.losers[*i];
  return position;
}

// The rows of a tile X·Y that span the others are those that partial pivoting picks from X.
template <Scalar T>
std::vector<Index> skeleton_of(const Tile<T>& tile) {
  return tile.is_dense() ? positions_from(0, tile.rows()) : pivot_order<T>(*tile.left);
}

// Never zero.
template <Scalar T>
double frobenius_norm(const Matrix<T>& a) {
  double squares = std::numeric_limits<double>::min();
  for (const double number : a.buffer().template as<RealOf<T>>()) squares += number * number;
  return std::sqrt(squares);
}

}  // namespace

template <Scalar T>
Step<T>::Step(const Multipliers& multipliers) : pivots(multipliers.pivots()), digest(multipliers.digest()) {
  for (Index i = 0; i < multipliers.tiles().size(); ++i) tiles.push_back(multipliers.tiles().unpack<T>(i));
}

template <Scalar T>
Bytes Step<T>::size() const {
  Index entries = 0;
  for (const Tile<T>& tile : tiles) entries += tile.entries();
  return entries * Bytes(sizeof(T));
}

template <Scalar T>
BlockColumn<T>::BlockColumn(std::shared_ptr<const Tiling> tiling, Index number, std::vector<Tile<T>> tiles,
                            Accuracy accuracy, PanelDigest origin)
    : tiling_(std::move(tiling)),
      number_(number),
      accuracy_(accuracy),
      last_digest_(origin),
      tiles_(std::move(tiles)),
      next_tile_(tiling_->blocks()),
      displaced_rows_(0, tiling_->width(number)) {
  validate(std::ssize(tiles_) == tiling_->blocks(), "a column has a tile for each block");
  for (Index i = 0; i < tiling_->blocks(); ++i) {
    validate(tiles_[i].rows() == tiling_->width(i) && tiles_[i].cols() == tiling_->width(number),
             "a column's tiles fit the tiling");
  }
  accuracy_ = accuracy_beside<T>(expand(tiles_[number]), tiling_->blocks(), accuracy);
}

// Step k, seen from column j > k.
template <Scalar T>
void BlockColumn<T>::apply(std::shared_ptr<const Step<T>> step) {
  const Pivots& pivots = step->pivots;
  require(pivots.step == next_step_ && next_step_ < number_ && !must_recompress(), "steps come in turn");
  require(pivots.previous_digest == last_digest_, "a column has one history");

  // U_kj = the winners' rows as they stand
  const Tile<T> upper = compress(pivot_rows(pivots), accuracy_);
  // A_ij −= L_ik·U_kj, at once for the displaced rows, and later for the tiles
  const Update<T> update{step->of_displaced(), upper};
  displaced_rows_ = updated<T>({{}, displaced_rows(pivots)}, {&update, 1}).right;
  displaced_ = pivots.displaced;
  tiles_[next_step_++] = upper;
  last_digest_ = step->digest;
  deferred_.push_back(std::move(step));

  const Index steps_left = number_ - next_step_;
  if (steps_left == 0 || steps_left == kLastSteps || steps_left % kDeferredSteps == kStepsAfterLong)
    next_tile_ = next_step_;
}

// Step k, seen from column k.
template <Scalar T>
Multipliers BlockColumn<T>::factor() {
  require(next_step_ == number_ && !must_recompress(), "a column is factored in its turn");
  Pivots pivots = tournament();
  // A11 = the winners' rows
  const Matrix<T> winners = expand(pivot_rows(pivots));
  diagonal_.emplace(winners);
  pivots.usual_pivot = diagonal_->pivot_quantile(0.75) / frobenius_norm(winners);
  pivots.max_u = diagonal_->max_abs_u();
  pivots.zero_pivot = diagonal_->singular();

  // L_ik = A_ik·A11⁻¹, which for A_ik = X·Y is X·(Y·A11⁻¹). One solve serves all the Y.
  std::vector<Tile<T>> lower{{{}, displaced_rows(pivots)}};
  displaced_ = pivots.displaced;
  for (Index i = number_ + 1; i < tiling_->blocks(); ++i) {
    zero_rows(tiles_[i], displaced_in(i));
    lower.push_back(std::exchange(tiles_[i], {}));
  }
  Index rows = 0;
  for (const Tile<T>& tile : lower) rows += tile.rank();
  const Matrix<T> stacked(rows, tiling_->width(number_));
  for (Index top = 0; const Tile<T>& tile : lower) {
    copy<T>(tile.right, stacked.row_range(top, top + tile.rank()));
    top += tile.rank();
  }
  diagonal_->solve_from_right(stacked);
  for (Index top = 0; Tile<T> & tile : lower) {
    tile.right = Matrix<T>(tile.rank(), tile.cols());
    copy<T>(stacked.row_range(top, top + tile.rank()), tile.right);
    top += tile.rank();
    const double largest = max_abs<T>(tile.right) * (tile.is_dense() ? 1 : max_abs<T>(*tile.left));
    pivots.max_multiplier = worst(pivots.max_multiplier, largest);
  }
  return Multipliers::pack<T>(*tiling_, pivots, lower, accuracy_);
}

// Every live row competes. A tile of rank r is spanned by r of its rows, so it proposes only those. The
// proposals are few and lie in one memory, so they merge in one round.
template <Scalar T>
Pivots BlockColumn<T>::tournament() const {
  const Index first = tiling_->starts[number_], below = tiling_->starts[number_ + 1];
  const std::vector<Index> diagonal = positions_from(first, below - first);
  const std::vector<Index> waiting(std::ranges::lower_bound(displaced_, below), displaced_.end());
  std::vector<Proposal<T>> proposals{{diagonal, expand(pivot_rows({}))}, {waiting, current_rows(waiting)}};
  for (Index i = number_ + 1; i < tiling_->blocks(); ++i) {
    std::vector<Index> rows = skeleton_of(tiles_[i]);
    std::erase_if(rows, [&](Index row) { return find_in(displaced_, tiling_->starts[i] + row).has_value(); });
    Proposal<T>& proposal = proposals.emplace_back(rows, expand(select_rows(tiles_[i], rows)));
    for (Index& id : proposal.ids) id += tiling_->starts[i];
  }
  std::vector<Index> winners = merge<T>(proposals).ids;

  std::ranges::sort(winners);
  Pivots pivots{.step = number_, .previous_digest = last_digest_};
  std::ranges::set_difference(diagonal, winners, std::back_inserter(pivots.losers));
  pivots.winners.assign(std::ranges::lower_bound(winners, below), winners.end());
  std::ranges::set_union(waiting, pivots.winners, std::back_inserter(pivots.displaced));
  return pivots;
}

template <Scalar T>
Panel BlockColumn<T>::finish(Multipliers multipliers) const {
  const Index width = tiling_->width(number_);
  const Tile<T> inverse{{}, Matrix<T>::zeros(width, width)};
  for (Index i = 0; i < width; ++i) inverse.right(i, i) = 1;
  diagonal_->solve_from_right(inverse.right);
  return {std::move(multipliers), PackedTiles::pack<T>(std::span(tiles_).first(number_), accuracy_),
          PackedTiles::pack<T>({&inverse, 1}, kAllBits<T>)};
}

template <Scalar T>
void BlockColumn<T>::recompress() {
  const bool last = next_step_ == number_;
  for (Index entries = 0; must_recompress() && entries < kEntriesAtOnce; ++next_tile_) {
    const Tile<T> sum = current_tile(next_tile_);
    const bool stays_dense = last ? next_tile_ == number_ : tiles_[next_tile_].is_dense();
    tiles_[next_tile_] = stays_dense ? Tile<T>{{}, expand(sum)} : compress(sum, accuracy_);
    entries += sum.entries();
  }
  if (!must_recompress()) deferred_.clear();
}

// The block of the next step, after the swaps.
template <Scalar T>
Tile<T> BlockColumn<T>::pivot_rows(const Pivots& pivots) const {
  const Index first = tiling_->starts[next_step_];
  std::vector<Index> positions = displaced_in(next_step_), rows, sources;
  for (Index& row : positions) row += first;
  std::ranges::set_union(positions, pivots.losers, std::back_inserter(rows));
  for (Index& row : rows) sources.push_back(source_of(pivots, std::exchange(row, row - first)));
  return replace_rows<T>(current_tile(next_step_), rows, current_rows(sources));
}

// After the swaps of the next step, and before its update.
template <Scalar T>
Matrix<T> BlockColumn<T>::displaced_rows(const Pivots& pivots) const {
  std::vector<Index> sources;
  for (const Index position : pivots.displaced) sources.push_back(source_of(pivots, position));
  return current_rows(sources);
}

template <Scalar T>
Tile<T> BlockColumn<T>::current_tile(Index block) const {
  const Tile<T> sum = updated<T>(tiles_[block], updates_of(block));
  zero_rows(sum, displaced_in(block));
  return sum;
}

template <Scalar T>
Matrix<T> BlockColumn<T>::current_rows(std::span<const Index> positions) const {
  struct Selection {
    std::vector<Index> from, to;
  };
  Selection displaced;
  std::map<Index, Selection> by_block;
  for (Index i = 0; i < std::ssize(positions); ++i) {
    const auto place = find_in(displaced_, positions[i]);
    const Index block = tiling_->block_of(positions[i]);
    Selection& selection = place ? displaced : by_block[block];
    selection.from.push_back(place.value_or(positions[i] - tiling_->starts[block]));
    selection.to.push_back(i);
  }
  const auto rows = Matrix<T>::zeros(std::ssize(positions), tiling_->width(number_));
  add_to_rows<T>(rows, displaced.to, gather_rows<T>(displaced_rows_, displaced.from));
  for (const auto& [block, selection] : by_block) {
    std::vector<Update<T>> updates = updates_of(block);
    for (Update<T>& update : updates) update.lower = select_rows(update.lower, selection.from);
    const Tile<T> tile{{}, expand(select_rows(tiles_[block], selection.from))};
    add_to_rows<T>(rows, selection.to, updated<T>(tile, updates).right);
  }
  return rows;
}

template <Scalar T>
std::vector<Update<T>> BlockColumn<T>::updates_of(Index block) const {
  std::vector<Update<T>> updates;
  for (const auto& step : deferred_) updates.push_back({step->of_block(block), tiles_[step->pivots.step]});
  return updates;
}

// Counted from the block's first row.
template <Scalar T>
std::vector<Index> BlockColumn<T>::displaced_in(Index block) const {
  std::vector<Index> rows(std::ranges::lower_bound(displaced_, tiling_->starts[block]),
                          std::ranges::lower_bound(displaced_, tiling_->starts[block + 1]));
  for (Index& row : rows) row -= tiling_->starts[block];
  return rows;
}

template <Scalar T>
Bytes BlockColumn<T>::size() const {
  Index entries = displaced_rows_.rows * displaced_rows_.cols;
  for (const Tile<T>& tile : tiles_) entries += tile.entries();
  return entries * Bytes(sizeof(T));
}

#define INSTANTIATE(T)     \
  template struct Step<T>; \
  template class BlockColumn<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
