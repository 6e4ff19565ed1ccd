#pragma once

#include <limits>
#include <span>
#include <string_view>
#include <unordered_set>

#include "client/formats/array_name.hpp"
#include "client/formats/cells.hpp"
#include "client/rows/files.hpp"

// Signs that a table which can be read does not hold the numbers that its writer meant.
namespace farsolve::client {

// The way to split lines that a reading with fewer cells has passed over. It may be the true one although it
// fails, since cells may be empty or lines wrapped.
class FinerSplit {
 public:
  // A list has no length that would show a wrong reading.
  FinerSplit(Mark delimiter, bool is_list) : delimiter(delimiter), is_list_(is_list) {}

  void add_heading(std::string_view line);
  // `taken` is how many cells the reading has found on the line.
  void add_row(std::string_view line, Index number, Index taken);
  bool is_plausible() const;

  Mark delimiter;
  Index first_line = 0;  // that it splits further

 private:
  bool is_list_;
  bool has_only_numbers_ = true, has_empty_cell_ = false, is_wrapped_ = true;
  Index headings_ = 0, widest_ = 0, latest_ = 0;
};

// Whether some values may be the numbers of nodes or rows, however they are written.
class Numbering {
 public:
  void add(const CellValue& value);
  // From 0 or 1, in order.
  bool counts() const { return is_whole_ && counts_; }
  // Three or more, in any order. Each comes once, or on equally many lines in a row, as a node's unknowns do.
  bool is_possible() const;

 private:
  bool is_whole_ = true, counts_ = true, is_regular_ = true;
  double last_ = 0;
  Index run_ = 0, first_run_ = 0;  // of equal values
  std::unordered_set<double> seen_;
};

// Whether some values may belong to nodes, as coordinates do: each stands on a line for each of a node's
// unknowns. Loads differ from one direction to the next.
class NodalValues {
 public:
  void add(const CellValue& value);
  bool are_possible() const;
  bool differ_within_a_node() const { return step_ == 1; }

 private:
  double last_ = 0;
  Index run_ = 0, runs_ = 0, fewest_ = std::numeric_limits<Index>::max(), step_ = 0;  // of equal values
};

// Whether neighbouring cells may be the two parts of one complex number, as in "1250.25  +1525.37i".
class SplitNumbers {
 public:
  // Spaces may stand inside a number, so then one such pair is enough. Otherwise it takes two whole columns.
  void add(std::span<const CellValue> row, bool is_split_at_spaces);
  // That of the first real parts, from 0.
  std::optional<Index> column() const;

 private:
  std::vector<bool> is_split_;  // for each column but the last
};

// Whether a cell such as "1250.25-120" may be two fields that touch. Fortran writes an exponent of three
// digits without its letter, but only after a short whole part, and other numbers then have the letter.
class TouchingFields {
 public:
  void add(std::string_view cell);
  // Empty if there is none.
  const std::string& example() const { return !unlikely_.empty() || has_letters_ ? unlikely_ : possible_; }

 private:
  std::string unlikely_, possible_;  // as one number
  bool has_letters_ = false;
};

// Such as "Re,Im", "p_real p_imag" and "magnitude;phase".
bool heads_complex_parts(std::span<const std::string_view> headings);
// Such as "node", "Node ID" and "dof".
bool is_heading_of_labels(std::string_view cell);
// Such as "x", "Z [m]", "xcoord" and "Points:0".
bool is_heading_of_coordinates(std::string_view cell);
// Such as "position 1" and "position 2", with no other column that could be the load.
bool are_numbered_cases(std::span<const std::string_view> headings);
bool is_label_of_a_total(std::string_view cell);

// Whether a line that has words may be a row of `cols` numbers all the same, with a label or a mistake.
bool may_be_a_row(std::string_view line, std::span<const std::string_view> cells, char delimiter, Index cols);

// Among the words of a line, whatever stands between them.
Index fractions_in(std::string_view line);

// Whether the last number of a column is shorter than its format allows.
class NumberLengths {
 public:
  void add(std::string_view cell, char decimal_mark);
  bool last_is_a_stump() const;

 private:
  Index earlier_ = -1;
  Index last_ = 0, least_ = 0, most_ = 0;  // of the characters after the decimal mark
};

// Such as NA, or a spreadsheet's #N/A, #NV, #DIV/0! and #¡VALOR!, which begin as comments do.
bool begins_with_missing_value(std::string_view text);

// As MATLAB and Octave show above an array: "1.0e+03 *".
bool is_common_factor(std::string_view line);

// With missing values. A row that has them, or ends in a remark or a unit, looks like a heading otherwise.
Index numbers_at_start_of(std::string_view line);

}  // namespace farsolve::client
