#include "numeric/low_rank/tiled_lu.hpp"

#include <deque>

#include "numeric/low_rank/block_column.hpp"
#include "numeric/low_rank/substitution.hpp"
#include "numeric/timed.hpp"

namespace farsolve::numeric::low_rank {

template <Scalar T>
TiledLu<T>::TiledLu(const Tiling& tiling, skeleton::TiledMatrix matrix, const skeleton::Options& options,
                    const skeleton::ForEach& for_each) {
  if (options.levels > 0) levels_ = skeleton::run_rounds<T>(options, tiling, matrix, for_each);
  tiling_ = std::make_shared<Tiling>(levels_.empty() ? tiling : levels_.back().merger.tiling());

  const Accuracy accuracy = levels_.empty() ? options.tiles : levels_[0].level.options.tiles;
  std::deque<BlockColumn<T>> columns;
  const PanelDigest origin = origin_of(*tiling_);
  std::vector<std::vector<Tile<T>>> tiles(matrix.size());
  for_each(std::ssize(matrix), [&](Index j) {
    for (const PackedTiles& tile : std::exchange(matrix[j], {})) tiles[j].push_back(tile.unpack<T>(0));
  });
  for (auto& column : tiles)
    columns.emplace_back(tiling_, std::ssize(columns), std::move(column), accuracy, origin);

  // The next panel is factored as soon as it is updated, beside the other columns' updates.
  std::shared_ptr<const Step<T>> next;
  const auto factor_first = [&] {
    const Multipliers multipliers = timed(chain_.factor_s, [&] { return columns.front().factor(); });
    chain_.bytes += multipliers.bytes().size();
    panels_.push_back(columns.front().finish(multipliers));
    next = std::make_shared<const Step<T>>(multipliers);
  };
  if (!columns.empty()) factor_first();
  while (columns.size() > 1) {
    columns.pop_front();
    for_each(std::ssize(columns), [&, step = next](Index j) {
      double off_chain_s = 0;
      timed(j == 0 ? chain_.update_s : off_chain_s, [&] {
        columns[j].apply(step);
        while (columns[j].must_recompress()) columns[j].recompress();
      });
      if (j == 0) factor_first();
    });
  }
}

template <Scalar T>
Index TiledLu<T>::entries() const {
  Index entries = 0;
  for (const Panel& panel : panels_) entries += panel.entries();
  for (const skeleton::FinishedLevel& level : levels_) {
    for (const skeleton::GroupFactors& factors : level.factors) entries += factors.entries();
  }
  return entries;
}

template <Scalar T>
void TiledLu<T>::solve_from(std::size_t level, Op op, View<T> y, const skeleton::ForEach& for_each) const {
  if (level < levels_.size()) {
    const Matrix<T> next = levels_[level].forward<T>(op, y, for_each);
    solve_from(level + 1, op, next, for_each);
    return levels_[level].backward<T>(op, next, y, for_each);
  }
  for (const Panel& panel : panels_) substitute<T>(*tiling_, panel, op, Sweep::forward, y, 0, for_each);
  for (auto panel = panels_.rbegin(); panel != panels_.rend(); ++panel)
    substitute<T>(*tiling_, *panel, op, Sweep::backward, y, 0, for_each);
}

#define INSTANTIATE(T) template class TiledLu<T>;
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
