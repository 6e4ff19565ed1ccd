#include "numeric/low_rank/block_column.hpp"

#include <numeric>
#include <random>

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
// A head's winners stand if no more than this is the usual norm of a column of multipliers.
constexpr double kHarmlessMultipliers = 30;
constexpr Index kSketchRows = 4;

bool is_time_to_recompress(Index steps_left) {
  return steps_left == 0 || steps_left == kLastSteps || steps_left % kDeferredSteps == kStepsAfterLong;
}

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

// Ω·A for a column A, where Ω has random signs. Its products with any matrix have about the Frobenius norm of
// A's, times the root of its rows.
template <Scalar T>
Matrix<T> sketch_of(std::span<const Tile<T>> tiles) {
  const auto sketch = Matrix<T>::zeros(kSketchRows, tiles[0].cols());
  std::mt19937_64 random(1);
  for (const Tile<T>& tile : tiles) {
    const Matrix<T> signs(kSketchRows, tile.rows());
    for (T& entry : signs.buffer().template as<T>()) entry = random() % 2 == 0 ? 1 : -1;
    multiply<T>(sketch, Accumulation::subtract, tile.is_dense() ? signs : product<T>(signs, *tile.left),
                tile.right);
  }
  return sketch;
}

template <Scalar T>
std::vector<Tile<T>> unpacked(const PackedTiles& packed) {
  std::vector<Tile<T>> tiles;
  for (Index i = 0; i < packed.size(); ++i) tiles.push_back(packed.unpack<T>(i));
  return tiles;
}

}  // namespace

template <Scalar T>
Step<T>::Step(const Multipliers& multipliers)
    : pivots(multipliers.pivots()), digest(multipliers.digest()), tiles(unpacked<T>(multipliers.tiles())) {}

template <Scalar T>
Step<T>::Step(const Band& band, std::optional<PanelDigest> digest)
    : pivots(band.pivots()), digest(digest), tiles(unpacked<T>(band.tiles())) {}

template <Scalar T>
Bytes Step<T>::size() const {
  Index entries = 0;
  for (const Tile<T>& tile : tiles) entries += tile.entries();
  return entries * Bytes(sizeof(T));
}

template <Scalar T>
BlockColumn<T>::BlockColumn(Bands bands, Index number, std::vector<Tile<T>> tiles, Accuracy accuracy,
                            PanelDigest origin)
    : bands_(std::move(bands)),
      number_(number),
      accuracy_(accuracy),
      last_digest_(origin),
      tiles_(std::move(tiles)),
      first_deferred_(tiling_.blocks()),
      displaced_rows_(0, tiling_.width(number)) {
  validate(std::ssize(tiles_) == tiling_.blocks(), "a column has a tile for each block");
  for (Index i = 0; i < tiling_.blocks(); ++i) {
    validate(tiles_[i].rows() == tiling_.width(i) && tiles_[i].cols() == tiling_.width(number),
             "a column's tiles fit the tiling");
  }
  accuracy_ = accuracy_beside<T>(expand(tiles_[number]), tiling_.blocks(), accuracy);
  if (end_of_rivals_ < tiling_.blocks()) sketch_ = sketch_of<T>(tiles_);
}

template <Scalar T>
void BlockColumn<T>::receive(const Step<T>& more) {
  const Index step = more.pivots.step;
  require(whole_steps_ <= step && step <= next_step_ && step < number_, "steps come in turn");
  const auto [entry, is_head] = deferred_.try_emplace(step, more);
  std::vector<Tile<T>>& tiles = entry->second.tiles;
  if (!is_head) tiles.insert(tiles.end(), more.tiles.begin(), more.tiles.end());
  if (!more.digest) return;
  require(step == whole_steps_ && more.pivots.previous_digest == last_digest_, "a column has one history");
  ++whole_steps_, last_digest_ = *more.digest;
}

// Shortly before its turn, its head comes first. Until then, it keeps as few multipliers as it can.
template <Scalar T>
ColumnWork BlockColumn<T>::next_work(bool may_factor) const {
  if (std::ssize(made_) == bands_.count(number_)) return ColumnWork::finish;
  if (may_factor && can_factor()) return ColumnWork::factor;
  const bool hurries = bands_.count(number_) > 1 && number_ - next_step_ <= kStepsAfterLong;
  if (hurries && can_update()) return ColumnWork::update;
  if (tile_to_recompress()) return ColumnWork::recompress;
  return can_update() ? ColumnWork::update : ColumnWork::none;
}

template <Scalar T>
std::optional<Index> BlockColumn<T>::due_recompression(Index block) const {
  for (Index step = first_deferred_[block] + 1; step <= next_step_; ++step) {
    if (is_time_to_recompress(number_ - step)) return step;
  }
  return std::nullopt;
}

template <Scalar T>
bool BlockColumn<T>::has_updates(Index block, Index end_step) const {
  for (Index step = std::max(first_deferred_[block], whole_steps_); step < end_step; ++step) {
    if (block - step >= std::ssize(deferred_.at(step).tiles)) return false;
  }
  return true;
}

template <Scalar T>
std::optional<Index> BlockColumn<T>::tile_to_recompress() const {
  for (Index block = next_step_; block < tiling_.blocks(); ++block) {
    if (const auto end_step = due_recompression(block); end_step && has_updates(block, *end_step))
      return block;
  }
  return std::nullopt;
}

template <Scalar T>
bool BlockColumn<T>::are_current(Index first_block, Index end_block) const {
  for (Index block = first_block; block < end_block; ++block) {
    if (due_recompression(block) || !has_updates(block, next_step_)) return false;
  }
  return true;
}

template <Scalar T>
bool BlockColumn<T>::can_update() const {
  const auto step = deferred_.find(next_step_);
  if (step == deferred_.end()) return false;
  const Pivots& pivots = step->second.pivots;
  Index last = next_step_;
  for (const std::vector<Index>* positions : {&pivots.winners, &pivots.displaced}) {
    for (const Index position : *positions) {
      if (!find_in(displaced_, position)) last = std::max(last, tiling_.block_of(position));
    }
  }
  return are_current(next_step_, last + 1);
}

// The last band needs the last of every earlier step, and so has the digest to follow on.
template <Scalar T>
bool BlockColumn<T>::can_factor() const {
  return next_step_ == number_ &&
         are_current(number_, std::max(end_of_rivals_, bands_.end(number_, std::ssize(made_))));
}

// Step k, seen from column j > k.
template <Scalar T>
void BlockColumn<T>::update() {
  require(can_update(), "a column is updated in its turn");
  const Step<T>& step = deferred_.at(next_step_);
  // U_kj = the winners' rows as they stand
  const Tile<T> upper = compress(pivot_rows(step.pivots), accuracy_);
  // A_ij −= L_ik·U_kj, at once for the displaced rows, and later for the tiles
  const Update<T> update{step.tiles[0], upper};
  displaced_rows_ = updated<T>({{}, displaced_rows(step.pivots)}, {&update, 1}).right;
  displaced_ = step.pivots.displaced;
  tiles_[next_step_++] = upper;
}

// Step k, seen from column k.
template <Scalar T>
std::optional<Band> BlockColumn<T>::factor() {
  require(can_factor(), "a column is factored in its turn");
  const Index band = std::ssize(made_);
  std::vector<Tile<T>> lower;
  if (band == 0) {
    if (!choose_pivots()) return std::nullopt;
    lower.push_back({{}, displaced_rows(pivots_)});
  }
  for (Index i = band == 0 ? number_ + 1 : bands_.end(number_, band - 1); i < bands_.end(number_, band);
       ++i) {
    zero_rows(tiles_[i], rows_in(i, pivots_.displaced));
    lower.push_back(std::exchange(tiles_[i], {}));
  }
  divide(lower);
  if (band + 1 == bands_.count(number_)) pivots_.previous_digest = last_digest_;
  return made_.emplace_back(
      bands_.split(number_, band, PackedTiles::pack<T>(lower, accuracy_, pivots_.encode()))[0]);
}

// The head's rows play first. The rows below are not up to date yet, so the whole column as it was at first
// stands in for them. If that would get large multipliers, all rows play again.
template <Scalar T>
bool BlockColumn<T>::choose_pivots() {
  pivots_ = tournament();
  // A11 = the winners' rows
  const Matrix<T> winners = expand(pivot_rows(pivots_));
  diagonal_.emplace(winners);
  if (end_of_rivals_ < tiling_.blocks()) {
    diagonal_->solve_from_right(sketch_);
    const double usual_norm = frobenius_norm(sketch_) / std::sqrt(double(sketch_.rows * sketch_.cols));
    if (!(usual_norm <= kHarmlessMultipliers)) return end_of_rivals_ = tiling_.blocks(), false;
  }
  pivots_.usual_pivot = diagonal_->pivot_quantile(0.75) / frobenius_norm(winners);
  pivots_.max_u = diagonal_->max_abs_u();
  pivots_.zero_pivot = diagonal_->singular();
  return true;
}

// L_ik = A_ik·A11⁻¹, which for A_ik = X·Y is X·(Y·A11⁻¹). One solve serves all the Y.
template <Scalar T>
void BlockColumn<T>::divide(std::span<Tile<T>> lower) {
  Index rows = 0;
  for (const Tile<T>& tile : lower) rows += tile.rank();
  const Matrix<T> stacked(rows, tiling_.width(number_));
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
    pivots_.max_multiplier = worst(pivots_.max_multiplier, largest);
  }
}

// A tile of rank r is spanned by r of its rows, so it proposes only those. The
// proposals are few and lie in one memory, so they merge in one round.
template <Scalar T>
Pivots BlockColumn<T>::tournament() const {
  const Index first = tiling_.starts[number_], below = tiling_.starts[number_ + 1];
  const std::vector<Index> diagonal = positions_from(first, below - first);
  const std::vector<Index> waiting(std::ranges::lower_bound(displaced_, below), displaced_.end());
  std::vector<Proposal<T>> proposals{{diagonal, expand(pivot_rows({}))}, {waiting, current_rows(waiting)}};
  for (Index i = number_ + 1; i < end_of_rivals_; ++i) {
    std::vector<Index> rows = skeleton_of(tiles_[i]);
    std::erase_if(rows, [&](Index row) { return find_in(displaced_, tiling_.starts[i] + row).has_value(); });
    Proposal<T>& proposal = proposals.emplace_back(rows, expand(select_rows(tiles_[i], rows)));
    for (Index& id : proposal.ids) id += tiling_.starts[i];
  }
  std::vector<Index> winners = merge<T>(proposals).ids;

  std::ranges::sort(winners);
  Pivots pivots{.step = number_};
  std::ranges::set_difference(diagonal, winners, std::back_inserter(pivots.losers));
  pivots.winners.assign(std::ranges::lower_bound(winners, below), winners.end());
  std::ranges::set_union(waiting, pivots.winners, std::back_inserter(pivots.displaced));
  return pivots;
}

template <Scalar T>
Panel BlockColumn<T>::finish() const {
  const Index width = tiling_.width(number_);
  const Tile<T> inverse{{}, Matrix<T>::zeros(width, width)};
  for (Index i = 0; i < width; ++i) inverse.right(i, i) = 1;
  diagonal_->solve_from_right(inverse.right);
  return {bands_.join(made_), PackedTiles::pack<T>(std::span(tiles_).first(number_), accuracy_),
          PackedTiles::pack<T>({&inverse, 1}, kAllBits<T>)};
}

template <Scalar T>
void BlockColumn<T>::recompress() {
  for (Index entries = 0; entries < kEntriesAtOnce;) {
    const Index block = tile_to_recompress().value(), end_step = due_recompression(block).value();
    const Tile<T> sum = updated<T>(tiles_[block], updates_of(block, end_step));
    zero_rows(sum, rows_in(block, deferred_.at(end_step - 1).pivots.displaced));
    const bool stays_dense = end_step == number_ ? block == number_ : tiles_[block].is_dense();
    tiles_[block] = stays_dense ? Tile<T>{{}, expand(sum)} : compress(sum, accuracy_);
    first_deferred_[block] = end_step;
    entries += sum.entries();
    if (next_work() != ColumnWork::recompress) break;
  }
  const Index oldest = std::ranges::min(std::span(first_deferred_).subspan(next_step_));
  deferred_.erase(deferred_.begin(), deferred_.lower_bound(oldest));
}

template <Scalar T>
void BlockColumn<T>::apply(const Step<T>& step) {
  receive(step);
  update();
  while (tile_to_recompress()) recompress();
}

template <Scalar T>
Panel BlockColumn<T>::factor_whole() {
  while (next_work() != ColumnWork::finish) factor();
  return finish();
}

// The block of the next step, after the swaps.
template <Scalar T>
Tile<T> BlockColumn<T>::pivot_rows(const Pivots& pivots) const {
  const Index first = tiling_.starts[next_step_];
  std::vector<Index> positions = rows_in(next_step_, displaced_), rows, sources;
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
  const Tile<T> sum = updated<T>(tiles_[block], updates_of(block, next_step_));
  zero_rows(sum, rows_in(block, displaced_));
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
    const Index block = tiling_.block_of(positions[i]);
    Selection& selection = place ? displaced : by_block[block];
    selection.from.push_back(place.value_or(positions[i] - tiling_.starts[block]));
    selection.to.push_back(i);
  }
  const auto rows = Matrix<T>::zeros(std::ssize(positions), tiling_.width(number_));
  add_to_rows<T>(rows, displaced.to, gather_rows<T>(displaced_rows_, displaced.from));
  for (const auto& [block, selection] : by_block) {
    std::vector<Update<T>> updates = updates_of(block, next_step_);
    for (Update<T>& update : updates) update.lower = select_rows(update.lower, selection.from);
    const Tile<T> tile{{}, expand(select_rows(tiles_[block], selection.from))};
    add_to_rows<T>(rows, selection.to, updated<T>(tile, updates).right);
  }
  return rows;
}

template <Scalar T>
std::vector<Update<T>> BlockColumn<T>::updates_of(Index block, Index end_step) const {
  std::vector<Update<T>> updates;
  for (Index step = first_deferred_[block]; step < end_step; ++step)
    updates.push_back({deferred_.at(step).tiles.at(block - step), tiles_[step]});
  return updates;
}

// Those of the sorted positions that are in the block, counted from its first row.
template <Scalar T>
std::vector<Index> BlockColumn<T>::rows_in(Index block, const std::vector<Index>& positions) const {
  std::vector<Index> rows(std::ranges::lower_bound(positions, tiling_.starts[block]),
                          std::ranges::lower_bound(positions, tiling_.starts[block + 1]));
  for (Index& row : rows) row -= tiling_.starts[block];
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
