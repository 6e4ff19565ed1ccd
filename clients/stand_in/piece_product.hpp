#pragma once

#include "clients/stand_in/team.hpp"
#include "clients/stand_in/tile.hpp"
#include "numeric/entry.hpp"
#include "numeric/kernels/kernels.hpp"

namespace farsolve::stand_in {

// An entry of A·x, and of |A|·|x|.
template <numeric::Entry E>
struct WideSum {
  decltype(numeric::widened(E())) value = 0;
  numeric::Wide moduli = 0;
};

// Products with what one process holds of a matrix, in the range of Wide. Only the constructor needs memory.
template <numeric::Scalar T>
class PieceProduct {
 public:
  using E = numeric::EntryOf<T>;
  using Sum = WideSum<E>;
  enum class Part { all, lower, upper };  // the lower one has no diagonal
  struct Way {
    Part part;
    numeric::Op op;
    bool is_rough;  // FP64's digits will do, as in the cluster's own products
  };

  PieceProduct(const Piece& a, Index n, Index most_columns, bool may_use_threads);

  // Both have whole columns.
  void add(Way way, const Sum* x, Index columns, Sum* sums);

 private:
  static constexpr bool kIsComplex = numeric::kRealsIn<E> == 2;
  static constexpr Index kRows = Tile::kRows, kTerms = Tile::kTerms;

  // What a tile needs of one column of x. The unit is as that of a tile.
  struct Run {
    numeric::Wide unit;
    std::array<std::array<Tile::Factor, kTerms>, numeric::kRealsIn<E>> parts;
    std::array<Tile::Factor, kTerms> moduli;
  };
  // Of op(A), in local indices.
  struct Place {
    Index top, rows, left, terms;
  };

  const std::vector<int64_t>& outer() const { return way_.op == numeric::Op::plain ? a_.rows : a_.cols; }
  const std::vector<int64_t>& inner() const { return way_.op == numeric::Op::plain ? a_.cols : a_.rows; }
  bool is_in_part(Index o, Index t) const;
  E entry(Index o, Index t) const;
  void fill(Run& run, const Sum* x, Index left) const;
  double fill(Tile& tile, Place place) const;
  void add_rows(Tile& tile, Index first, const Sum* x, Index columns, Sum* sums) const;
  void add_tile(const Tile& tile, const Run& run, numeric::Wide unit, Place place, Sum* sums) const;
  void add_in_wide(Place place, const Sum* x, Sum* sums) const;

  const Piece& a_;
  const Index n_;
  Way way_ = {};
  std::vector<Run> runs_;
  std::vector<Tile> tiles_;  // one for each thread
};

}  // namespace farsolve::stand_in
