#pragma once

#include <span>
#include <vector>

#include "numeric/entry.hpp"

namespace farsolve::numeric {

// Whole rows of A as they are stored: row after row.
template <Entry E>
struct RowBlock {
  const E* data;
  Index rows;
  Index n;

  std::span<const E> row(Index i) const { return {data + i * n, std::size_t(n)}; }
};

// The equilibration S = R·A·C, where R = diag(2^row_exponents) and C = diag(2^col_exponents).
// It brings each row's largest entry into [1, 2), and then each column's. The exponents are exact, so
// they do not depend on how the rows were shared out; norm1 does, in its seventh digit.
// For that, a complex entry counts as the larger of its two parts. The norms are of the moduli.
struct Scaling {
  std::vector<int> row_exponents;
  std::vector<int> col_exponents;
  double norm1 = 0;     // ‖S‖₁
  double norm_inf = 0;  // ‖A‖∞ / 2^norm_inf_exponent, which cannot overflow
  int norm_inf_exponent = 0;
  Index zero_row = -1;  // the first, if there is one
  Index zero_col = -1;
  Index nonfinite_row = -1;  // the first with a NaN or an infinity
  // Of the unknowns' typical sizes, if the user has stated them. The error of x is measured in those.
  std::vector<int> size_exponents = {};
  // Those that the rows had by their largest entries, if they were mended since. The gate's promise is in
  // these.
  std::vector<int> unmended_row_exponents = {};
  // From a part of the entries. Both norms are then lower bounds, and S may have larger entries than 2.
  bool estimated = false;
  // With stated sizes, the exponents that there would be without. They show what the sizes have to explain.
  std::vector<int> unstated_row_exponents = {}, unstated_col_exponents = {};

  void set_norm_inf(Wide norm) {
    norm_inf_exponent = std::isnormal(norm) ? std::ilogb(norm) : 0;
    norm_inf = double(norm * wide_power_of_two(-norm_inf_exponent));
  }
  // The diagonal of W, which turns scaled unknowns into multiples of their typical sizes.
  int weight_exponent(Index j) const {
    return col_exponents[j] - (size_exponents.empty() ? 0 : size_exponents[j]);
  }
};

// What a row is scaled by. With `sum`, a row of many middling entries does not outweigh those that have one
// large entry, so a boundary-element matrix keeps its dominant diagonal.
enum class RowNorm { largest, sum };

// Whether rows are added, or taken out again. They then stay in the columns' maxima.
enum class Count { in, out };

// What decides the scales of some rows, which come in tiles.
class RowMagnitudes {
 public:
  explicit RowMagnitudes(Index rows = 0) : rows_(rows) {}
  template <Entry E>
  void add(RowBlock<E> tile);
  // Of the same rows, in other columns.
  void add(const RowMagnitudes& other);

 private:
  friend class Equilibration;

  // Of its real numbers.
  struct Row {
    double largest = 0;           // NaN if there is one
    double smallest = kInfinity;  // of those that are not zero
    Wide sum = 0;

    static Row of(std::span<const double> numbers);
    void add(const Row& other);
  };

  std::vector<Row> rows_;
};

// What one pass over some of A's rows learns. Equilibrations of all rows together give the Scaling.
class Equilibration {
 public:
  explicit Equilibration(Index n, RowNorm row_norm = RowNorm::largest);
  RowNorm row_norm() const { return row_norm_; }
  // Returns the rows' exponents.
  template <Entry E>
  std::vector<int> add(Index first_row, RowBlock<E> block);
  // The same for several, from one reading of each row. Returns the exponents in the first.
  template <Entry E>
  static std::vector<int> add_to_each(std::span<Equilibration* const> all, Index first_row, RowBlock<E> block,
                                      Count count);
  // Rows that come in tiles. `begin` returns their exponents, and the tiles then bring each column once.
  std::vector<int> begin(std::span<const Index> rows, const RowMagnitudes& magnitudes);
  template <Entry E>
  void add_tile(Index first_col, RowBlock<E> tile);
  // Column j of the other is column columns[j] of this.
  void add(const Equilibration& other, std::span<const Index> columns, Count count);
  // It may be a slice, which begins at `first`.
  void add(const Equilibration& other, Index first = 0);
  // Throws Failure unless every row has been added.
  Scaling scaling() const;
  // The 1-norm of each column of S.
  std::vector<double> column_norms() const;

  // About five bytes for each column, and for each row that was added.
  Buffer encode() const { return encode(0, n_); }
  // A *slice*: these rows and columns, which decode as if they were all of a matrix.
  Buffer encode(Index first, Index end) const;
  // Throws Failure if the bytes are not an equilibration of an n x n matrix.
  static Equilibration decode(Index n, const Buffer& bytes);

 private:
  struct Row {
    Index index;
    int exponent;
  };
  // A row whose entries are being added.
  struct OpenRow {
    int exponent;
    enum { flawed, plain, extreme } kind;
    double sign;
    Wide sum = 0;  // so far, of its moduli in R·A
  };
  // Of the magnitudes in one column of R·A.
  struct Column {
    Wide max = 0;
    Wide sum = 0;
  };

  void begin_row(Index index, const RowMagnitudes::Row& sizes, Count count);
  template <Entry E>
  void add_entries(OpenRow& row, Index first_col, std::span<const E> entries);
  void count_row(Row row, Count count);
  // Its norm and its flaws.
  void add_whole_of(const Equilibration& other);
  void add_to_column(Index j, Column more);
  Column column(Index j) const;

  Index n_;
  RowNorm row_norm_;
  std::vector<Row> rows_;
  std::vector<OpenRow> open_;
  std::vector<double> col_max_;
  std::vector<double> col_sum_;
  std::vector<Column> faint_;  // what would underflow in those two; empty until there is any
  Wide norm_inf_ = 0;
  Index zero_row_ = -1;
  Index nonfinite_row_ = -1;
};

// By the rows' largest entries and by their sums, from one reading of each row.
struct Equilibrations {
  explicit Equilibrations(Index n) : by_largest(n), by_sum(n, RowNorm::sum) {}
  template <Entry E>
  void add(Index first_row, RowBlock<E> block, Count count = Count::in);
  void add(const Equilibrations& other, Index first = 0) {
    by_largest.add(other.by_largest, first), by_sum.add(other.by_sum, first);
  }

  Buffer encode(Index first, Index end) const;
  static Equilibrations decode(Index n, const Buffer& bytes);

  Equilibration by_largest, by_sum;
};

// out(i, j) = S(first_row + i, columns[j]), rounded to T.
template <Scalar T>
void scaled_columns(const Scaling& scaling, Index first_row, RowBlock<EntryOf<T>> block,
                    std::span<const Index> columns, View<T> out);

// Whether R·A may be rounded to FP32 before C is applied. What underflows is then under 2⁻⁶² in S.
bool may_scale_columns_later(const Scaling& scaling);

// Turns those columns of R·A into S's.
template <Scalar T>
void scale_columns(const Scaling& scaling, std::span<const Index> columns, View<T> a);

}  // namespace farsolve::numeric
