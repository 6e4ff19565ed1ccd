#pragma once

#include <optional>
#include <string_view>
#include <vector>

// The cells in a line of a table, as programs and spreadsheets write them.
namespace farsolve::client {

// By RFC 4180: a quote counts only at the start of a cell, and "" inside quotes is a character. Beyond it, a
// complex number's brackets keep it together, and several spaces are one. Leaves out the quotes and spaces
// around each cell, and the empty cells at the end.
enum class Quotes { closed, open, stray };  // an open one goes on in the next line; a stray one ate a line
Quotes split_into_cells(std::string_view record, char delimiter, std::vector<std::string_view>& cells);

struct CellValue {
  double real = 0;
  std::optional<double> imaginary = {};
  bool is_imaginary_alone = false;  // as it is written: 2j, and not 0+2j
};

// A real number, whose digits may be grouped in threes, or a complex one: 1.5-2j, 1.5-2i or (1.5,-2).
std::optional<CellValue> parse_cell(std::string_view cell, char decimal_mark);

// Whether it is plainly no number, nor part of one, whatever the decimal mark.
bool is_word(std::string_view cell);

// Whether it is how an accountant writes a negative number, as (1,250.5) is.
bool may_be_a_debit(std::string_view cell, char decimal_mark);

}  // namespace farsolve::client
