#include "numeric/low_rank/tiled_lu.hpp"

#include <deque>

#include "numeric/low_rank/block_column.hpp"
#include "numeric/low_rank/substitution.hpp"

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
  const Bands bands = levels_.empty() ? Bands::whole(tiling_) : Bands::of_root(tiling_);
  for (auto& column : tiles)
    columns.emplace_back(bands, std::ssize(columns), std::move(column), accuracy, origin);

  // The next panel is factored as soon as it is updated, beside the other columns' updates.
  std::shared_ptr<const Step<T>> next;
  const auto factor_first = [&] {
    next = std::make_shared<const Step<T>>(panels_.emplace_back(columns.front().factor_whole()).lower);
  };
  if (!columns.empty()) factor_first();
  while (columns.size() > 1) {
    columns.pop_front();
    for_each(std::ssize(columns), [&, step = next](Index j) {
      columns[j].apply(*step);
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
