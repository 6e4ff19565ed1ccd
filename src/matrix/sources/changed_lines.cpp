#include "matrix/sources/changed_lines.hpp"

#include "codec/low_rank/factors.hpp"

namespace farsolve::matrix {
namespace {

constexpr Index kLongestPiece = 2048;

// Of the keys, those among so many from `first` on, counting from there.
template <class Value>
std::vector<Index> keys_within(const std::map<Index, Value>& lines, Index first, Index count) {
  std::vector<Index> keys;
  for (auto line = lines.lower_bound(first); line != lines.end() && line->first < first + count; ++line)
    keys.push_back(line->first - first);
  return keys;
}

// In an array whose rows have `length` entries.
void clear_columns(std::span<double> array, Index length, Index numbers, std::span<const Index> columns) {
  for (Index row = 0; row < std::ssize(array); row += length * numbers) {
    for (const Index j : columns) std::fill_n(&array[row + j * numbers], numbers, 0);
  }
}

}  // namespace

ChangedLines::ChangedLines(const Shape& shape, Index part, const std::map<Index, Buffer>& whole_rows,
                           std::span<const Index> cols, const Buffer& in_cols)
    : shape_(shape),
      first_row_(shape.start(part)),
      height_(shape.rows_in(part)),
      numbers_(numbers_per_entry(shape.dtype)),
      whole_rows_(whole_rows),
      in_cols_(in_cols.as<const double>()) {
  for (Index k = 0; const Index col : cols) cols_[shape.cols.position_of(col)] = k++;
}

void ChangedLines::show_without_them(Piece piece, const PieceVisitor& visit) const {
  const std::vector<Index> rows = keys_within(whole_rows_, piece.first_row - first_row_, piece.rows),
                           cols = keys_within(cols_, piece.first_col, piece.cols);
  if (rows.empty() && cols.empty()) return visit(piece);
  const Index numbers = piece.part == codec::Part::whole ? numbers_ : 1;
  if (piece.factors) {
    codec::Factors factors = *piece.factors;
    clear_columns(factors.left, piece.rows, numbers, rows);
    clear_columns(factors.right, piece.cols, numbers, cols);
    // They stand for the sizes of the entries.
    for (const Index i : rows) factors.scales.rows[i] = -codec::kLargestScale;
    for (const Index j : cols) factors.scales.cols[j] = -codec::kLargestScale;
    piece.factors = &factors;
    return visit(piece);
  }
  std::vector<double> entries(piece.numbers.begin(), piece.numbers.end());
  clear_columns(entries, piece.cols, numbers, cols);
  for (const Index i : rows) std::fill_n(&entries[i * piece.cols * numbers], piece.cols * numbers, 0);
  piece.numbers = entries;
  visit(piece);
}

// Neighbouring columns are one piece.
void ChangedLines::show(const PieceVisitor& visit) const {
  std::vector<double> entries;
  const auto append = [&](std::span<const double> from, Index entry) {
    for (Index k = 0; k < numbers_; ++k) entries.push_back(from[entry * numbers_ + k]);
  };
  for (auto first = cols_.begin(), end = first; first != cols_.end(); first = end) {
    Index width = 0;
    while (end != cols_.end() && end->first == first->first + width && width < kLongestPiece) ++end, ++width;
    entries.clear();
    for (Index i = 0; i < height_; ++i) {
      if (whole_rows_.contains(i)) {
        entries.resize(entries.size() + width * numbers_);
      } else {
        for (auto col = first; col != end; ++col) append(in_cols_, i * std::ssize(cols_) + col->second);
      }
    }
    visit({first_row_, height_, first->first, width, codec::Part::whole, nullptr, entries});
  }
  for (Index first = 0; first < shape_.n && !whole_rows_.empty(); first += kLongestPiece) {
    const std::vector<Index> columns = shape_.cols.members(first, std::min(shape_.n, first + kLongestPiece));
    for (const auto& [place, row] : whole_rows_) {
      entries.clear();
      for (const Index column : columns) append(row.as<const double>(), column);
      visit({first_row_ + place, 1, first, std::ssize(columns), codec::Part::whole, nullptr, entries});
    }
  }
}

}  // namespace farsolve::matrix
