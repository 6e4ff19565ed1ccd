#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/error.hpp"
#include "core/units.hpp"

namespace farsolve::client {

// What an array is wanted as. It tells the candidates in a file apart, and which of its sides n fixes.
enum class Wanted {
  matrix,      // A, some of its rows, or the rows of a patch
  patch_cols,  // read as a matrix is; the rest are read as b is
  rhs,
  rhs_apart,  // whose A is not in its file
  scales,
  indices,
  parameters
};

enum class Format { npy, npz, raw, hdf5, matlab, matrix_market, csv, tab_separated, foreign };

// For files that are yet to be written. A foreign format is one that we cannot write, and an
// ending that names none stands for .npy.
Format format_by_ending(const std::filesystem::path& path);

// Whether it can be read only once. "-" is standard input.
bool is_pipe(const std::filesystem::path& path);

// Some of a file's columns or records, counting from 1.
struct Counted {
  Index first, last;
};

// A character in a table of text, and what it is called in a file's name.
struct Mark {
  std::string_view word;
  char sign;
};
inline constexpr Mark kDelimiters[] = {{"comma", ','}, {"semicolon", ';'}, {"tab", '\t'}, {"space", ' '}},
                      kDecimalMarks[] = {{"point", '.'}, {"comma", ','}};

// FILE[:ITEM,...] on the command line. An item is the name of a dataset, or KEY=VALUE.
struct ArrayName {
  // The path is the longest that names a file, or else that has a format's ending.
  static Result<ArrayName> parse(const std::string& text);
  // What follows the colon.
  static Result<ArrayName> parse_items(std::string_view items);

  bool is_raw() const { return !dtype.empty() || !shape.empty() || offset || records; }
  bool is_table() const { return delimiter || decimal || columns || skip; }
  bool is_list() const { return role == Wanted::indices || role == Wanted::parameters; }
  // As hdf5::only_candidate takes it. It is empty if rows of `length` entries are sought.
  std::string_view sought(Index length) const;
  // For a format that has a shape but no order. Throws Failure if order= is missing for A, or for a square b:
  // any other b has the wrong length when it is transposed. The last two say when each order is right.
  void check_order(const std::string& file, Wanted wanted, Index rows, Index cols, std::string_view c_if,
                   std::string_view f_if) const;

  std::filesystem::path path = {};
  std::string dataset = {};
  std::optional<bool> by_columns = {};  // order=F or C
  // Only of raw files. To write one, records=1 asks for a Fortran record.
  std::string dtype = {};
  std::vector<Index> shape = {};
  std::optional<Bytes> offset = {};
  std::optional<Counted> records = {};
  // Only of tables of text.
  std::optional<char> delimiter = {}, decimal = {};
  std::optional<Counted> columns = {};
  std::optional<Index> skip = {};  // so many lines, and then there is no heading

  Wanted role = Wanted::rhs;
};

}  // namespace farsolve::client
