#pragma once

#include <deque>
#include <functional>

#include "numeric/low_rank/fine/row_packer.hpp"

namespace farsolve::numeric::low_rank {

// What all TilePackers of an analysis share.
struct ColumnPlaces {
  // The analysis must outlive it. Columns of A that have the same `cluster_of` will come together.
  ColumnPlaces(const Analysis& analysis, const std::function<Index(Index column)>& cluster_of);
  ColumnPlaces(const ColumnPlaces&) = delete;

  struct Place {
    std::int32_t tile, in_tile;
    std::int32_t among_torn = -1;
    const Tie* leads = nullptr;  // if it is the first of one that comes whole
  };

  const Analysis& analysis;
  std::vector<Place> of_a;  // by column
  Untying mixing;           // turns a row a into a·Qᴴ
  std::vector<Place> torn;  // of the ties whose columns do not come together, by position
  Untying mixing_of_torn;   // among those alone
};

// Some columns of some rows, as the sum of entries and of terms. Either may be empty.
template <Entry E>
struct NearTile {
  // They are zeros at first.
  static NearTile with_terms(Index terms, Index rows, Index cols) {
    return {{},
            Matrix<E>::zeros(terms, rows),
            Matrix<E>::zeros(round_up(terms, Sketcher::kLanes / kRealsIn<E>), cols)};
  }
  Index terms() const { return u.rows; }
  Index cols() const { return entries.data ? entries.rows : v.cols; }

  View<const E> entries = {};  // a column for each row, as in A
  Matrix<E> u = {}, v = {};    // Uᵀ·V is balanced. V has whole lanes
};

// Makes a RowPacker's runs from rows that come a few columns at a time, as a coded strip's do. It holds only
// the runs, and never the rows. A row's bytes depend on nothing but the row, its order, and how its columns
// came. They may differ from a RowPacker's in the sketches' rounding. If an order takes bundles, the untied
// rows of each strip that point to that very order make one, and their bytes depend on each other too.
template <Entry E>
class TilePacker {
 public:
  struct Row {
    Index place;  // among the rows that come
    Index position;
    const Order* order;
    std::span<const Index> own_tiles;
  };

  // What it holds for this row.
  static Bytes memory_for(const ColumnPlaces& places, const Row& row);

  // The places, and what the rows refer to, must outlive it.
  TilePacker(const ColumnPlaces& places, std::vector<Row> rows);

  // These columns of the rows, by their places. A column of A comes at most once, and is zero if it does not.
  // With terms, no scale may be extreme.
  void add(std::span<const Index> columns, const NearTile<E>& tile);
  // By row.
  std::vector<Buffer> result() &&;

 private:
  static constexpr Index kTogether = Sketcher::kLanes / kRealsIn<E>;

  // The columns that have just come, by the tiles that they lie in.
  struct Piece {
    Index tile;
    std::vector<Sketcher::Place> all = {}, untorn = {};
  };
  // Of the rows that have one order. A *group* is those that share the lanes of a vector.
  struct Sketches {
    Sketches(const ColumnPlaces& places, const Order& order, std::vector<Index> members);

    Index groups() const { return ceil_div(std::ssize(members), kTogether); }
    E* samples_of(Index group, Index tile) const { return sums.column(group * tiles + slots[tile]); }

    const Sketcher sketcher;
    const std::vector<Index> members;
    std::vector<Index> slots;  // by tile; negative unless it is sketched
    Index tiles = 0;
    Matrix<E> sums;
    Matrix<E> torn;  // mixing cancels most of their digits, so it must come before the sums
  };

  // A tie that has just come, and where its columns are among those.
  struct WholeTie {
    const Tie* tie;
    std::vector<Index> columns = {};
  };

  std::vector<WholeTie> ties_among(std::span<const Index> columns) const;
  std::vector<Piece> pieces_of(std::span<const Index> columns) const;
  void mix(std::span<const WholeTie> ties, View<E> lanes) const;
  void add_entries(std::span<const Index> columns, std::span<const Piece> pieces, View<const E> entries);
  void add_terms(std::span<const Piece> pieces, const NearTile<E>& tile);
  void sketch_terms(const Sketches& sketches, std::span<const Index> columns, std::span<const Piece> pieces,
                    const NearTile<E>& tile) const;
  void sketch(const Sketches& sketches, std::span<const Index> columns, std::span<const Piece> pieces,
              View<const E> entries, std::span<const double> factors) const;
  void sketch_torn(const Sketches& sketches) const;
  void write_bundles(const Sketches& sketches, std::vector<Buffer>& packed) const;
  Buffer write(Index row, const Sketches* sketches, Index member,
               std::span<const std::byte> of_bundle = {}) const;

  const ColumnPlaces& places_;
  const Tiling& tiling_;
  const std::vector<Row> rows_;
  // Their product with any column's factor is a normal number, unless the scales are extreme.
  std::vector<double> row_factors_;
  bool is_extreme_ = false;
  Matrix<Index> starts_;  // of each tile's run among the entries, by row; negative if it has none
  Matrix<E> entries_;
  std::deque<Sketches> sketches_;
};

}  // namespace farsolve::numeric::low_rank
