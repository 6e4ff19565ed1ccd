#include "numeric/low_rank/reference.hpp"

#include "numeric/local_system.hpp"
#include "numeric/low_rank/block_column.hpp"
#include "numeric/low_rank/ordering.hpp"
#include "numeric/low_rank/strip.hpp"
#include "numeric/low_rank/substitution.hpp"

namespace farsolve::numeric::low_rank {

template <Entry E>
std::vector<std::vector<PackedTiles>> compress_all(RowBlock<E> a, const Analysis& analysis,
                                                   Accuracy accuracy) {
  using T = LowPrecision<E>;
  const Tiling& tiling = analysis.tiling;
  const RowPacker packer(analysis.balancing, tiling, accuracy.bits);
  std::vector<std::vector<PackedTiles>> columns(tiling.blocks());
  for (Index i = 0; i < tiling.blocks(); ++i) {
    std::vector<Buffer> rows;
    for (const Index row : std::span(tiling.rows).subspan(tiling.starts[i], tiling.width(i))) {
      rows.push_back(Buffer::allocate(packed_row_size(tiling, i, kRealsIn<E>, accuracy.bits)));
      packer.pack<E>(row, i, a.row(row), rows.back().data());
    }
    const Accuracy of_strip = accuracy_of_strip<T>(tiling, i, rows, accuracy);
    for (Index j = 0; j < tiling.blocks(); ++j)
      columns[j].push_back(compress_tile<T>(tiling, i, j, rows, of_strip));
  }
  return columns;
}

template <Entry E>
ReferenceLu<E>::ReferenceLu(RowBlock<E> a, Analysis analysis, Accuracy accuracy)
    : a_(a), analysis_(std::move(analysis)), tiling_(std::make_shared<Tiling>(analysis_.tiling)) {
  std::vector<BlockColumn<T>> columns;
  for (const std::vector<PackedTiles>& column : compress_all(a, analysis_, accuracy)) {
    std::vector<Tile<T>> tiles;
    for (const PackedTiles& packed : column) tiles.push_back(packed.unpack<T>(0));
    columns.emplace_back(tiling_, std::ssize(columns), std::move(tiles), accuracy, origin_of(*tiling_));
  }

  for (Index k = 0; k < std::ssize(columns); ++k) {
    const Multipliers multipliers = columns[k].factor();
    panels_.push_back(columns[k].finish(multipliers));
    const auto step = std::make_shared<const Step<T>>(multipliers);
    for (Index j = k + 1; j < std::ssize(columns); ++j) {
      columns[j].apply(step);
      while (columns[j].must_recompress()) columns[j].recompress();
    }
  }
}

template <Entry E>
Index ReferenceLu<E>::entries() const {
  Index entries = 0;
  for (const Panel& panel : panels_) entries += panel.entries();
  return entries;
}

template <Entry E>
Matrix<E> ReferenceLu<E>::solve(Op op, View<const E> b) const {
  const Matrix<T> y = analysis_.to_positions<E>(op, b);
  for (const Panel& panel : panels_) substitute<T>(*tiling_, panel, op, Sweep::forward, y, 0);
  for (auto panel = panels_.rbegin(); panel != panels_.rend(); ++panel)
    substitute<T>(*tiling_, *panel, op, Sweep::backward, y, 0);
  return analysis_.from_positions<E>(op, y);
}

template <Entry E>
RemoteSystem<E> ReferenceLu<E>::as_system() const {
  RemoteSystem<E> system = local_system<E>(a_, analysis_.scaling, std::numeric_limits<float>::epsilon() / 2,
                                           [this](Op op, View<const E> b) { return solve(op, b); });
  system.rough = true;
  return system;
}

template <Entry E>
Analysis analyse(RowBlock<E> a, Index width) {
  const Scaling balancing = scaling_of(a, RowNorm::sum);
  std::vector<Neighbour> neighbours(a.n * kNeighbours);
  NeighbourSearch(balancing).find(0, a, neighbours);
  return {scaling_of(a), balancing, choose_tiling(neighbours, width)};
}

#define INSTANTIATE(E)                                                                                    \
  template class ReferenceLu<E>;                                                                          \
  template std::vector<std::vector<PackedTiles>> compress_all<E>(RowBlock<E>, const Analysis&, Accuracy); \
  template Analysis analyse<E>(RowBlock<E>, Index);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
