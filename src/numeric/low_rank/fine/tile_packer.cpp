#include "numeric/low_rank/fine/tile_packer.hpp"

#include <map>

#include "core/probe.hpp"
#include "core/vectorize.hpp"
#include "numeric/low_rank/compression/compression.hpp"
#include "numeric/low_rank/fine/bundle.hpp"
#include "numeric/low_rank/fine/lanes.hpp"

namespace farsolve::numeric::low_rank {
namespace {

// The product of two such powers of two is a normal number.
bool is_moderate(int exponent) { return std::abs(exponent) <= 500; }

// Column j of `lanes` gets entry j of each row, balanced.
template <Entry E, std::size_t kRows>
FARSOLVE_VECTORIZED void turn_into_lanes(const std::array<const E*, kRows>& given,
                                         const std::array<double, kRows>& given_factors,
                                         std::span<const double> column_factors, E* __restrict lanes) {
  const std::array<const E*, kRows> rows = given;
  const std::array<double, kRows> row_factors = given_factors;
  for (std::size_t j = 0; j < column_factors.size(); ++j) {
#pragma GCC unroll 8
    for (std::size_t i = 0; i < kRows; ++i)
      lanes[j * kRows + i] = rows[i][j] * (row_factors[i] * column_factors[j]);
  }
}

// Y += X·W, where X has `depth` columns and Y has `count`, all of eight lanes. W comes eight rows at a time,
// `stride` apart. Each number is summed in the same order, whatever the count.
template <Index kAtOnce>
[[gnu::always_inline]] inline void add_columns_of_product(const Lanes* x, Index depth, const double* w,
                                                          Index stride, Lanes* y) {
  Lanes sums[2 * kAtOnce];
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kAtOnce; ++k) sums[k] = y[k];
  for (Index d = 0; d < depth; ++d) {
    const double* const weights = w + (d >> 3) * stride + (d & 7);
#pragma GCC unroll 4
    for (Index k = 0; k < kAtOnce; ++k)
      sums[2 * k] += x[2 * d] * weights[8 * k], sums[2 * k + 1] += x[2 * d + 1] * weights[8 * k];
  }
#pragma GCC unroll 8
  for (Index k = 0; k < 2 * kAtOnce; ++k) y[k] = sums[k];
}

FARSOLVE_VECTORIZED void add_product(const void* x, Index depth, const void* w, Index stride, Index count,
                                     void* y) {
  static_assert(Sketcher::kLanes == 8);
  const auto lanes = static_cast<const Lanes*>(x);
  const auto weights = static_cast<const double*>(w);
  const auto sums = static_cast<Lanes*>(y);
  Index k = 0;
  for (; k + 4 <= count; k += 4)
    add_columns_of_product<4>(lanes, depth, weights + 8 * k, stride, sums + 2 * k);
  for (; k < count; ++k) add_columns_of_product<1>(lanes, depth, weights + 8 * k, stride, sums + 2 * k);
}

// Σ u[l]·v[l], where both have whole lanes. For a complex sum, u is followed by what gives the imaginary
// part.
template <Entry E>
FARSOLVE_VECTORIZED void add_sums_of_terms(const E* u, View<const E> v,
                                           std::span<const Sketcher::Place> places, E* run) {
  const Index vectors = v.rows * kRealsIn<E> / 4;
  for (const auto [j, in_tile] : places) {
    const auto y = reinterpret_cast<const Lanes*>(v.column(j));
    for (Index part = 0; part < kRealsIn<E>; ++part) {
      const auto x = reinterpret_cast<const Lanes*>(u) + part * vectors;
      Lanes sum = x[0] * y[0] + x[1] * y[1];
      for (Index k = 2; k < vectors; k += 2) sum += x[k] * y[k] + x[k + 1] * y[k + 1];
      reinterpret_cast<double*>(run + in_tile)[part] += (sum[0] + sum[2]) + (sum[1] + sum[3]);
    }
  }
}

}  // namespace

ColumnPlaces::ColumnPlaces(const Analysis& of, const std::function<Index(Index)>& cluster_of)
    : analysis(of), of_a(of.tiling.n()), mixing(of.column_untying.conjugate()) {
  const Tiling& tiling = analysis.tiling;
  for (Index tile = 0; tile < tiling.blocks(); ++tile) {
    for (Index k = 0; k < tiling.width(tile); ++k)
      of_a[tiling.columns[tiling.starts[tile] + k]] = {std::int32_t(tile), std::int32_t(k)};
  }
  for (const Tie& tie : mixing.ties) {
    const auto columns = std::span(tiling.columns).subspan(tie.first, tie.count);
    if (std::ranges::count(columns, cluster_of(columns[0]), cluster_of) == tie.count) {
      of_a[columns[0]].leads = &tie;
      continue;
    }
    mixing_of_torn.ties.push_back({std::ssize(torn), tie.count, tie.weights});
    for (const Index column : columns)
      of_a[column].among_torn = std::int32_t(torn.size()), torn.push_back(of_a[column]);
  }
}

template <Entry E>
TilePacker<E>::Sketches::Sketches(const ColumnPlaces& places, const Order& order, std::vector<Index> rows)
    : sketcher(order.samples, order.is_further()), members(std::move(rows)) {
  for (Index tile = 0; tile < places.analysis.tiling.blocks(); ++tile)
    slots.push_back(order.sketches(tile) ? tiles++ : -1);
  sums = Matrix<E>::zeros(kTogether * order.samples, groups() * tiles);
  torn = Matrix<E>::zeros(kTogether, groups() * std::ssize(places.torn));
}

template <Entry E>
Bytes TilePacker<E>::memory_for(const ColumnPlaces& places, const Row& row) {
  const Tiling& tiling = places.analysis.tiling;
  const Order& order = *row.order;
  Index entries = order.samples * (order.is_first() ? tiling.blocks() : std::ssize(order.sketched));
  if (order.samples > 0) entries += std::ssize(places.torn);
  for (const Index tile : RunWriter::tiles_for(order, tiling.block_of(row.position), row.own_tiles))
    entries += tiling.width(tile);
  return entries * Bytes(sizeof(E));
}

template <Entry E>
TilePacker<E>::TilePacker(const ColumnPlaces& places, std::vector<Row> rows)
    : places_(places),
      tiling_(places.analysis.tiling),
      rows_(std::move(rows)),
      starts_(tiling_.blocks(), std::ssize(rows_)) {
  const Scaling& balancing = places.analysis.balancing;
  is_extreme_ = !std::ranges::all_of(balancing.col_exponents, is_moderate) ||
                !std::ranges::all_of(balancing.row_exponents, is_moderate);
  std::vector<std::pair<const Order*, std::vector<Index>>> by_order;
  Index end = 0;
  for (Index i = 0; const Row& row : rows_) {
    row_factors_.push_back(is_extreme_ ? 1
                                       : power_of_two(balancing.row_exponents[tiling_.rows[row.position]]));
    std::fill_n(starts_.column(i), starts_.rows, -1);
    for (const Index tile : RunWriter::tiles_for(*row.order, tiling_.block_of(row.position), row.own_tiles)) {
      if (starts_(tile, i) < 0) starts_(tile, i) = std::exchange(end, end + tiling_.width(tile));
    }
    if (row.order->samples > 0) {
      const auto alike =
          std::ranges::find_if(by_order, [&](const auto& some) { return *some.first == *row.order; });
      (alike != by_order.end() ? *alike : by_order.emplace_back(row.order, 0)).second.push_back(i);
    }
    ++i;
  }
  entries_ = Matrix<E>::zeros(end, 1);
  for (auto& [order, members] : by_order) sketches_.emplace_back(places, *order, std::move(members));
}

template <Entry E>
auto TilePacker<E>::ties_among(std::span<const Index> columns) const -> std::vector<WholeTie> {
  std::vector<WholeTie> ties;
  for (const Index column : columns) {
    const Tie* const tie = places_.of_a[column].leads;
    if (!tie) continue;
    WholeTie& whole = ties.emplace_back(WholeTie{tie});
    for (const Index member : std::span(tiling_.columns).subspan(tie->first, tie->count)) {
      whole.columns.push_back(std::ranges::find(columns, member) - columns.begin());
      require(whole.columns.back() < std::ssize(columns), "a cluster's columns come together");
    }
  }
  return ties;
}

template <Entry E>
auto TilePacker<E>::pieces_of(std::span<const Index> columns) const -> std::vector<Piece> {
  std::vector<Piece> pieces;
  std::vector<Index> piece_of(tiling_.blocks(), -1);
  for (std::int32_t j = 0; const Index column : columns) {
    const ColumnPlaces::Place& place = places_.of_a[column];
    if (piece_of[place.tile] < 0) piece_of[place.tile] = std::ssize(pieces), pieces.push_back({place.tile});
    Piece& piece = pieces[piece_of[place.tile]];
    piece.all.push_back({j++, place.in_tile});
    if (place.among_torn < 0) piece.untorn.push_back(piece.all.back());
  }
  return pieces;
}

template <Entry E>
void TilePacker<E>::add(std::span<const Index> columns, const NearTile<E>& tile) {
  const std::vector<Piece> pieces = pieces_of(columns);
  if (tile.entries.data) add_entries(columns, pieces, tile.entries);
  if (tile.terms() == 0) return;
  require(!is_extreme_ && tile.v.cols == std::ssize(columns), "terms are in range, and of these columns");
  add_terms(pieces, tile);
  for (const Sketches& sketches : sketches_) sketch_terms(sketches, columns, pieces, tile);
}

template <Entry E>
void TilePacker<E>::add_terms(std::span<const Piece> pieces, const NearTile<E>& tile) {
  const Matrix<E> u = Matrix<E>::zeros(tile.v.rows, kRealsIn<E>);
  for (Index i = 0; i < std::ssize(rows_); ++i) {
    for (const Piece& piece : pieces) {
      if (starts_(piece.tile, i) < 0) continue;
      for (Index term = 0; term < tile.terms(); ++term) {
        const E x = u(term, 0) = tile.u(term, rows_[i].place);
        if constexpr (kRealsIn<E> == 2) u(term, 0) = std::conj(x), u(term, 1) = {x.imag(), x.real()};
      }
      add_sums_of_terms<E>(u.data, tile.v, piece.all, entries_.data + starts_(piece.tile, i));
    }
  }
}

// Uᵀ·(V·Ω): the terms' V are sketched as if they were rows.
template <Entry E>
void TilePacker<E>::sketch_terms(const Sketches& sketches, std::span<const Index> columns,
                                 std::span<const Piece> pieces, const NearTile<E>& tile) const {
  if (std::ranges::all_of(pieces, [&](const Piece& piece) { return sketches.slots[piece.tile] < 0; })) return;
  const Index samples = sketches.sketcher.samples(), layers = tile.v.rows / kTogether;
  const std::vector<WholeTie> ties = ties_among(columns);
  const Matrix<E> v = ties.empty() ? tile.v : Matrix<E>::copy_of(tile.v);
  const Matrix<E> sketched = Matrix<E>::zeros(kTogether * samples, layers * std::ssize(pieces));
  for (Index layer = 0; layer < layers; ++layer) {
    const View<E> lanes = v.row_range(layer * kTogether, (layer + 1) * kTogether);
    mix(ties, lanes);
    for (Index k = 0; k < std::ssize(pieces); ++k) {
      if (sketches.slots[pieces[k].tile] < 0) continue;
      sketches.sketcher.add_scattered(as_reals<E>(lanes), pieces[k].untorn,
                                      reinterpret_cast<double*>(sketched.column(k * layers + layer)));
    }
  }
  std::vector<std::pair<Index, Index>> torn;
  for (Index j = 0; j < v.cols && !places_.torn.empty(); ++j) {
    if (const Index k = places_.of_a[columns[j]].among_torn; k >= 0) torn.emplace_back(j, k);
  }
  // A complex term is two real ones: u with Re v, and i·u with Im v.
  const Matrix<E> u(kTogether, tile.terms() * kRealsIn<E>);
  for (Index group = 0; group < sketches.groups(); ++group) {
    for (Index lane = 0; lane < kTogether; ++lane) {
      const Index i = sketches.members[std::min(group * kTogether + lane, std::ssize(sketches.members) - 1)];
      for (Index term = 0; term < tile.terms(); ++term) {
        const E x = u(lane, term * kRealsIn<E>) = tile.u(term, rows_[i].place);
        if constexpr (kRealsIn<E> == 2) u(lane, 2 * term + 1) = {-x.imag(), x.real()};
      }
    }
    for (Index k = 0; k < std::ssize(pieces); ++k) {
      if (sketches.slots[pieces[k].tile] < 0) continue;
      const E* const next = sketches.samples_of(std::min(group + 1, sketches.groups() - 1), pieces[k].tile);
      for (Index line = 0; line < samples; ++line) __builtin_prefetch(next + line * kTogether, 1, 2);
      add_product(u.data, u.cols, sketched.column(k * layers), Sketcher::kLanes * samples, samples,
                  sketches.samples_of(group, pieces[k].tile));
    }
    for (const auto& [j, k] : torn)
      add_product(u.data, u.cols, v.column(j), Sketcher::kLanes, 1,
                  sketches.torn.column(group * std::ssize(places_.torn) + k));
  }
}

template <Entry E>
void TilePacker<E>::mix(std::span<const WholeTie> ties, View<E> lanes) const {
  if (ties.empty()) return;
  const Matrix<E> tied(kTogether, kMostTiedRows);
  for (const auto& [tie, members] : ties) {
    for (Index k = 0; k < tie->count; ++k) std::copy_n(lanes.column(members[k]), kTogether, tied.column(k));
    places_.mixing.template apply_to_stored<E>(tie->first, tied.col_range(0, tie->count));
    for (Index k = 0; k < tie->count; ++k) std::copy_n(tied.column(k), kTogether, lanes.column(members[k]));
  }
}

template <Entry E>
void TilePacker<E>::add_entries(std::span<const Index> columns, std::span<const Piece> pieces,
                                View<const E> entries) {
  require(entries.rows == std::ssize(columns), "each column has its entries");
  const Scaling& balancing = places_.analysis.balancing;
  std::vector<double> factors;
  for (const Index column : columns)
    factors.push_back(is_extreme_ ? 1 : power_of_two(balancing.col_exponents[column]));
  const Matrix<E> balanced(entries.rows, is_extreme_ ? entries.cols : 0);
  for (Index i = 0; is_extreme_ && i < std::ssize(rows_); ++i) {
    const Index place = rows_[i].place;
    const int of_row = balancing.row_exponents[tiling_.rows[rows_[i].position]];
    for (Index k = 0; k < entries.rows * kRealsIn<E>; ++k) {
      as_reals<E>(balanced)(k, place) =
          std::ldexp(as_reals(entries)(k, place), of_row + balancing.col_exponents[columns[k / kRealsIn<E>]]);
    }
  }
  if (is_extreme_) entries = balanced;

  for (Index i = 0; i < std::ssize(rows_); ++i) {
    const E* const from = entries.column(rows_[i].place);
    const double row_factor = row_factors_[i];
    for (const Piece& piece : pieces) {
      if (starts_(piece.tile, i) < 0) continue;
      E* const run = entries_.data + starts_(piece.tile, i);
      for (const auto [j, in_tile] : piece.all) run[in_tile] = from[j] * (row_factor * factors[j]);
    }
  }
  for (const Sketches& sketches : sketches_) sketch(sketches, columns, pieces, entries, factors);
}

template <Entry E>
void TilePacker<E>::sketch(const Sketches& sketches, std::span<const Index> columns,
                           std::span<const Piece> pieces, View<const E> entries,
                           std::span<const double> factors) const {
  const Matrix<E> lanes(kTogether, entries.rows);
  const std::vector<WholeTie> ties = ties_among(columns);
  const Index torn = std::ssize(places_.torn);
  for (Index group = 0; group < sketches.groups(); ++group) {
    std::array<const E*, kTogether> rows;
    std::array<double, kTogether> row_factors;
    for (Index lane = 0; lane < kTogether; ++lane) {
      const Index i = sketches.members[std::min(group * kTogether + lane, std::ssize(sketches.members) - 1)];
      rows[lane] = entries.column(rows_[i].place), row_factors[lane] = row_factors_[i];
    }
    turn_into_lanes<E>(rows, row_factors, factors, lanes.data);
    mix(ties, lanes);
    for (const Piece& piece : pieces) {
      if (sketches.slots[piece.tile] < 0) continue;
      // The next group's sums are far from the cache, and are touched in no order.
      const E* const next = sketches.samples_of(std::min(group + 1, sketches.groups() - 1), piece.tile);
      for (Index k = 0; k < sketches.sums.rows && 4 * std::ssize(piece.untorn) >= sketches.sketcher.samples();
           k += kTogether)
        __builtin_prefetch(next + k, 1, 2);
      sketches.sketcher.add_scattered(as_reals<E>(lanes), piece.untorn,
                                      reinterpret_cast<double*>(sketches.samples_of(group, piece.tile)));
    }
    for (Index j = 0; torn > 0 && j < lanes.cols; ++j) {
      if (const Index k = places_.of_a[columns[j]].among_torn; k >= 0)
        std::copy_n(lanes.column(j), kTogether, sketches.torn.column(group * torn + k));
    }
  }
}

template <Entry E>
void TilePacker<E>::sketch_torn(const Sketches& sketches) const {
  const Index torn = std::ssize(places_.torn);
  for (Index group = 0; torn > 0 && group < sketches.groups(); ++group) {
    const View<E> lanes = sketches.torn.col_range(group * torn, (group + 1) * torn);
    places_.mixing_of_torn.template apply_to_stored<E>(0, lanes);
    for (std::int32_t k = 0; const ColumnPlaces::Place& place : places_.torn) {
      const Sketcher::Place one{k++, place.in_tile};
      if (sketches.slots[place.tile] < 0) continue;
      sketches.sketcher.add_scattered(as_reals(lanes), {&one, 1},
                                      reinterpret_cast<double*>(sketches.samples_of(group, place.tile)));
    }
  }
}

template <Entry E>
Buffer TilePacker<E>::write(Index i, const Sketches* sketches, Index member,
                            std::span<const std::byte> of_bundle) const {
  const Row& row = rows_[i];
  RunWriter writer(places_.analysis, *row.order, row.position, row.own_tiles, kRealsIn<E>);
  std::vector<E> samples(row.order->samples);
  for (Index tile = 0; tile < tiling_.blocks(); ++tile) {
    if (const Index width = tiling_.width(tile); starts_(tile, i) >= 0)
      places_.mixing.template apply<E>(Op::plain, tiling_.starts[tile],
                                       {entries_.data + starts_(tile, i), width, 1, width});
    if (!sketches || sketches->slots[tile] < 0) continue;
    const E* const lane = sketches->samples_of(member / kTogether, tile) + member % kTogether;
    for (Index k = 0; k < std::ssize(samples); ++k) samples[k] = lane[k * kTogether];
    writer.write_sketch(as_reals(std::span(samples)));
  }
  for (const Index tile : writer.tiles())
    writer.write_entries(tile, as_reals(std::span(entries_.data + starts_(tile, i), tiling_.width(tile))));
  return writer.result(of_bundle);
}

template <Entry E>
void TilePacker<E>::write_bundles(const Sketches& sketches, std::vector<Buffer>& packed) const {
  std::map<std::pair<const Order*, Index>, std::map<Index, Index>> bundles;  // their members, by position
  for (Index member = 0; member < std::ssize(sketches.members); ++member) {
    const Row& row = rows_[sketches.members[member]];
    if (row.order->takes_bundles && !places_.analysis.untying.magnification_at(row.position))
      bundles[{row.order, tiling_.block_of(row.position)}][row.position] = member;
  }
  for (const auto& [key, by_position] : bundles) {
    if (std::ssize(by_position) < kFewestBundled) continue;
    std::vector<Index> positions, members;
    for (const auto& [position, member] : by_position)
      positions.push_back(position), members.push_back(member);
    probe("low_rank.bundled_sketches");
    BundleWriter<E> writer(tiling_, *key.first, positions);
    for (Index tile = 0; tile < tiling_.blocks(); ++tile) {
      if (sketches.slots[tile] < 0) continue;
      for (Index k = 0; const Index member : members)
        writer.set(k++, sketches.samples_of(member / kTogether, tile) + member % kTogether, kTogether);
      writer.end_tile();
    }
    for (Index k = 0; const Index member : members)
      packed[sketches.members[member]] = write(sketches.members[member], nullptr, 0, writer.bytes_of(k++));
  }
}

template <Entry E>
std::vector<Buffer> TilePacker<E>::result() && {
  std::vector<Buffer> packed(rows_.size());
  for (const Sketches& sketches : sketches_) {
    sketch_torn(sketches);
    write_bundles(sketches, packed);
    for (Index member = 0; const Index i : sketches.members) {
      if (packed[i].empty()) packed[i] = write(i, &sketches, member);
      ++member;
    }
  }
  for (Index i = 0; i < std::ssize(rows_); ++i) {
    if (rows_[i].order->samples == 0) packed[i] = write(i, nullptr, 0);
  }
  return packed;
}

template class TilePacker<double>;
template class TilePacker<Complex>;

}  // namespace farsolve::numeric::low_rank
