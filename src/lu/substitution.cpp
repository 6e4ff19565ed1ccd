#include "lu/substitution.hpp"

#include <cmath>
#include <set>

namespace farsolve::lu {

using numeric::Matrix;
using numeric::Op;
using numeric::Scalar;
using numeric::View;

std::vector<Band> cut_into_bands(const Layout& layout, Index workers, Bytes scalar_bytes) {
  constexpr Index kSmallBand = 1024;
  constexpr Index kLargeBand = 8192;
  Index for_memory = std::max<Index>(8, std::ceil(2 * std::sqrt(workers)));
  if (scalar_bytes < Bytes(sizeof(double)))
    for_memory = std::clamp(ceil_div(layout.n(), kLargeBand), for_memory / 2, for_memory);
  const Index count = std::min({layout.steps(), for_memory, std::max<Index>(3, layout.n() / kSmallBand)});
  std::vector<Band> bands;
  for (Index band = 0; band < count; ++band) {
    const Index first = band * layout.steps() / count, end = (band + 1) * layout.steps() / count;
    bands.push_back({first, end, layout.first_col(first), layout.first_col(end)});
  }
  return bands;
}

FactorIndex::FactorIndex(const Shard& shard) : shard_(shard) {
  const Layout& layout = shard.layout;
  for (const auto& [id, tile] : shard.tiles) {
    require(tile.finished(), "only finished tiles are solved with");
    orders_.try_emplace(id.group, layout, id.group).first->second.follow(layout, shard.log);
  }
  const auto winners = shard.log.winners(0, layout.steps());
  for (Index position = 0; position < layout.n(); ++position) {
    const Index group = layout.group_of(winners[position]);
    if (orders_.contains(group)) final_positions_[group].push_back(position);
  }
  // A finished tile has missed the swaps of later steps, so undo those on the way to it.
  for (const auto& [group, order] : orders_) {
    Positions positions = final_positions_[group];
    for (Index step = layout.steps() - 1; step >= 0; --step) {
      if (shard.tiles.contains({group, step})) positions_[{group, step}] = positions;
      const auto swaps = order.swaps(step);
      for (Index i = std::ssize(swaps) - 1; i >= 0; --i)
        std::swap(positions[order.first_live(step) + i], positions[swaps[i]]);
    }
  }
}

std::vector<FactorIndex::Slice> FactorIndex::whole_tiles(const Band& band) const {
  std::vector<Slice> slices;
  for (const auto& [id, positions] : positions_) {
    if (id.column < band.first_step || id.column >= band.end_step) continue;
    slices.push_back({&shard_.tiles.at(id), 0, std::ssize(positions), positions});
  }
  return slices;
}

std::vector<FactorIndex::Slice> FactorIndex::off_diagonal(const Band& band, Triangle triangle) const {
  auto slices = whole_tiles(band);
  for (Slice& slice : slices) {
    const RowOrder& order = orders_.at(slice.tile->id.group);
    if (triangle == Triangle::lower) slice.first = order.first_live(slice.tile->id.column + 1);
    if (triangle == Triangle::upper) slice.end = order.first_live(band.first_step);
    slice.positions = slice.positions.subspan(slice.first, slice.end - slice.first);
  }
  return slices;
}

Positions FactorIndex::rows_in(const Band& band) const {
  Positions rows;
  for (const auto& [group, positions] : final_positions_) {
    const RowOrder& order = orders_.at(group);
    rows.insert(rows.end(), positions.begin() + order.first_live(band.first_step),
                positions.begin() + order.first_live(band.end_step));
  }
  return rows;
}

Positions FactorIndex::columns_in(const Band& band) const {
  std::set<Index> blocks;
  for (const Slice& slice : whole_tiles(band)) blocks.insert(slice.tile->id.column);
  Positions columns;
  for (const Index block : blocks) {
    for (Index j = 0; j < shard_.layout.width(block); ++j)
      columns.push_back(shard_.layout.first_col(block) + j);
  }
  return columns;
}

template <Scalar T>
std::vector<Patch<T>> diagonal_patches(const FactorIndex& index, const Band& band) {
  std::vector<Patch<T>> patches;
  for (const auto& slice : index.whole_tiles(band)) {
    Positions rows, places;
    for (Index i = 0; i < slice.end; ++i) {
      if (slice.positions[i] < band.first || slice.positions[i] >= band.end) continue;
      rows.push_back(slice.positions[i]);
      places.push_back(i);
    }
    patches.push_back(
        {slice.tile->id.column, rows, gather_rows<T>(index.shard().matrix<T>(*slice.tile), places)});
  }
  return patches;
}

template <Scalar T>
DiagonalBlock<T>::DiagonalBlock(const Layout& layout, Band band, Buffer memory)
    : layout_(layout), band_(band), elements_(std::move(memory), band.size(), band.size()) {}

template <Scalar T>
void DiagonalBlock<T>::add(const Patch<T>& patch) {
  const Index left = layout_.first_col(patch.column) - band_.first;
  for (Index j = 0; j < patch.values.cols; ++j) {
    for (Index i = 0; i < patch.values.rows; ++i)
      elements_(patch.rows[i] - band_.first, left + j) = patch.values(i, j);
  }
}

template <Scalar T>
Growth DiagonalBlock<T>::factor() {
  Growth growth;
  for (Index step = band_.first_step; step < band_.end_step; ++step) {
    const Index corner = layout_.first_col(step) - band_.first, width = layout_.width(step);
    const auto& lu = pivots_.emplace_back(elements_.block(corner, corner, width, width));
    growth.include({.max_u = lu.max_abs_u(), .zero_pivot = lu.singular()});
  }
  return growth;
}

// L has identities on its diagonal, and U has the steps' A11.
template <Scalar T>
void DiagonalBlock<T>::solve(Triangle triangle, Op op, View<T> b) const {
  const bool lower = triangle == Triangle::lower, ascending = lower == (op == Op::plain);
  const Index steps = band_.end_step - band_.first_step;
  for (Index turn = 0; turn < steps; ++turn) {
    const Index k = ascending ? turn : steps - 1 - turn;
    const Index first = layout_.first_col(band_.first_step + k) - band_.first;
    const Index end = first + layout_.width(band_.first_step + k);
    const Index others_first = lower ? end : 0, others_end = lower ? band_.size() : first;
    const View<T> block = elements_.col_range(first, end).row_range(others_first, others_end);
    const View<T> own = b.row_range(first, end), others = b.row_range(others_first, others_end);

    if (op == Op::adjoint) numeric::subtract_product<T>(own, op, block, others);
    if (!lower) pivots_[k].solve(op, own);
    if (op == Op::plain) numeric::subtract_product<T>(others, op, block, own);
  }
}

template <Scalar T>
Sweep<T>::Sweep(const FactorIndex& index, Triangle triangle, Op op, Index rhs_count)
    : index_(index),
      triangle_(triangle),
      op_(op),
      sums_(Matrix<T>::zeros(index.shard().layout.n(), rhs_count)),
      unknowns_(Matrix<T>::zeros(sums_.rows, rhs_count)) {}

template <Scalar T>
Matrix<T> Sweep<T>::partial_sums(const Band& band, const Positions& positions) {
  const Shard& shard = index_.shard();
  for (const auto& slice : index_.off_diagonal(band, triangle_)) {
    if (plain()) break;
    const Index column = slice.tile->id.column;
    numeric::subtract_product<T>(
        sums_.row_range(shard.layout.first_col(column), shard.layout.first_col(column + 1)), op_,
        shard.matrix<T>(*slice.tile).row_range(slice.first, slice.end),
        gather_rows<T>(unknowns_, slice.positions));
  }
  return gather_rows<T>(sums_, positions);
}

template <Scalar T>
void Sweep<T>::learn(const Band& band, const Positions& positions, View<const T> unknowns) {
  add_to_rows<T>(unknowns_, positions, unknowns);
  if (!plain()) return;
  const Shard& shard = index_.shard();
  for (const auto& slice : index_.off_diagonal(band, triangle_)) {
    const Index column = slice.tile->id.column;
    const auto product = Matrix<T>::zeros(slice.end - slice.first, sums_.cols);
    numeric::subtract_product<T>(
        product, op_, shard.matrix<T>(*slice.tile).row_range(slice.first, slice.end),
        unknowns_.row_range(shard.layout.first_col(column), shard.layout.first_col(column + 1)));
    add_to_rows<T>(sums_, slice.positions, product);
  }
}

template std::vector<Patch<float>> diagonal_patches(const FactorIndex&, const Band&);
template std::vector<Patch<double>> diagonal_patches(const FactorIndex&, const Band&);
template class DiagonalBlock<float>;
template class DiagonalBlock<double>;
template class Sweep<float>;
template class Sweep<double>;

}  // namespace farsolve::lu
