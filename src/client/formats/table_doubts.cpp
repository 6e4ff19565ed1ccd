#include "client/formats/table_doubts.hpp"

#include <algorithm>
#include <cmath>

namespace farsolve::client {
namespace {

bool is_digit(char c) { return '0' <= c && c <= '9'; }

bool is_number(std::string_view cell) { return parse_cell(cell, '.') || parse_cell(cell, ','); }

template <class Test>
Index count_words(std::string_view line, std::string_view between, const Test& test) {
  Index count = 0;
  for (std::size_t at = 0; (at = line.find_first_not_of(between, at)) != line.npos;) {
    const std::string_view word = line.substr(at, line.find_first_of(between, at) - at);
    count += test(word), at += word.size();
  }
  return count;
}

// A group of digits or a fraction may begin with a zero, and a number of its own does not.
bool is_a_number_of_its_own(std::string_view cell) {
  const bool is_padded = cell.size() > 1 && cell[0] == '0' && is_digit(cell[1]);
  return !is_padded && is_number(cell);
}

// Whether it has one of `words`, and no others but `fillers`.
bool is_made_of(std::string_view heading, std::span<const std::string_view> words,
                std::span<const std::string_view> fillers) {
  std::string small(heading);
  for (char& c : small) c = char(std::tolower(static_cast<unsigned char>(c)));
  const auto is_telling = [&](std::string_view word) { return std::ranges::count(words, word) > 0; };
  const auto is_other = [&](std::string_view word) {
    return !is_telling(word) && std::ranges::count(fillers, word) == 0;
  };
  constexpr std::string_view kBetween = " _.#-/()[]";
  return count_words(small, kBetween, is_telling) > 0 && count_words(small, kBetween, is_other) == 0;
}

}  // namespace

void FinerSplit::add_heading(std::string_view line) {
  std::vector<std::string_view> cells;
  split_into_cells(line, delimiter.sign, cells);
  headings_ = line.find(", ") == line.npos ? std::ssize(cells) : 0;  // as in "load, kN"
}

void FinerSplit::add_row(std::string_view line, Index number, Index taken) {
  if (!has_only_numbers_) return;
  std::vector<std::string_view> cells;
  split_into_cells(line, delimiter.sign, cells);
  if (delimiter.sign != ' ' && line[line.find_last_not_of(' ')] == delimiter.sign) cells.emplace_back();
  for (const std::string_view cell : cells) {
    has_empty_cell_ |= cell.empty();
    has_only_numbers_ &= cell.empty() || is_a_number_of_its_own(cell);
  }
  // The two parts of "1.5 -2j" are no two numbers.
  has_only_numbers_ &= line.find_first_of("ij") == line.npos;
  is_wrapped_ &= latest_ != 1;
  latest_ = std::ssize(cells);
  widest_ = std::max(widest_, latest_);
  if (first_line == 0 && latest_ > taken) first_line = number;
}

bool FinerSplit::is_plausible() const {
  if (!has_only_numbers_ || first_line == 0) return false;
  return has_empty_cell_ || delimiter.sign == ' ' || headings_ == widest_ ||
         (is_list_ && (is_wrapped_ || widest_ > 2));
}

void Numbering::add(const CellValue& value) {
  constexpr std::size_t kAmpleToTell = 1 << 16;
  is_whole_ &= value.real >= 0 && value.real == std::floor(value.real) && value.imaginary.value_or(0) == 0;
  if (!is_whole_) return;
  counts_ &= run_ == 0 ? value.real <= 1 : value.real == last_ + 1;
  if (run_ == 0 || value.real != last_) {
    if (first_run_ == 0) first_run_ = run_;
    is_regular_ &= run_ == first_run_ && !seen_.contains(value.real);
    if (is_regular_ && seen_.size() < kAmpleToTell) seen_.insert(value.real);
    run_ = 0;
  }
  ++run_, last_ = value.real;
}

bool Numbering::is_possible() const {
  return is_whole_ && is_regular_ && run_ == first_run_ && seen_.size() >= 3;
}

bool is_heading_of_labels(std::string_view cell) {
  constexpr std::string_view kWords[] = {"node", "nodes", "nodeid", "dof", "id", "index", "no", "nr", "row"};
  constexpr std::string_view kFillers[] = {"number"};
  return is_made_of(cell, kWords, kFillers);
}

bool is_heading_of_coordinates(std::string_view cell) {
  constexpr std::string_view kWords[] = {"x", "y", "z", "coord", "coordinate", "pos", "position", "location"};
  constexpr std::string_view kFillers[] = {"node", "m", "cm", "mm", "in", "ft"};
  return is_made_of(cell, kWords, kFillers);
}

bool is_label_of_a_total(std::string_view cell) {
  constexpr std::string_view kWords[] = {"Total", "total", "TOTAL", "Sum", "sum", "SUM"};
  return std::ranges::count(kWords, cell) > 0;
}

bool may_be_a_row(std::string_view line, std::span<const std::string_view> cells, char delimiter,
                  Index cols) {
  // Between spaces, each word of a title is a cell.
  const Index numbers = std::ranges::count_if(cells, is_number);
  return numbers_at_start_of(line) >= cols ||
         (numbers > 0 && (delimiter != ' ' || numbers >= cols || std::ssize(cells) == cols));
}

Index fractions_in(std::string_view line) {
  return count_words(line, " \t;=:\"", [](std::string_view word) {
    return (word.find(',') != word.npos && is_number(word)) +
           count_words(word, ",", [](std::string_view part) {
             return part.find('.') < part.size() - 1 && is_number(part);
           });
  });
}

void NumberLengths::add(std::string_view cell, char decimal_mark) {
  if (++earlier_ == 1) least_ = last_;
  least_ = std::min(least_, last_), most_ = std::max(most_, last_);
  const std::size_t mark = cell.rfind(decimal_mark);
  last_ = mark == cell.npos ? 0 : Index(cell.size() - mark - 1);
}

bool NumberLengths::last_is_a_stump() const {
  // Typed numbers are short, and seldom all alike. The shortest that round-trip vary by a few digits.
  constexpr Index kPrintedLength = 4, kManyAlike = 5, kFullLength = 12, kVariation = 4;
  if (earlier_ < 1) return false;
  if (least_ >= kFullLength && least_ - last_ > kVariation) return true;
  const bool is_round_trip = kFullLength <= least_ && least_ <= 17 && earlier_ < kManyAlike;
  const bool is_fixed = least_ == most_ && (least_ >= kPrintedLength || earlier_ >= kManyAlike);
  return is_fixed && !is_round_trip && last_ < least_;
}

bool begins_with_missing_value(std::string_view text) {
  constexpr std::string_view kWords[] = {"NA",   "N/A",  "n/a",     "<NA>", "null",
                                         "NULL", "None", "missing", "#NV",  "#NB"};
  const std::string_view cell = text.substr(0, text.find_first_of(" \t,;\""));
  if (std::ranges::count(kWords, cell) > 0 || (cell.size() == 4 && cell[0] == '#' && cell[2] == '/'))
    return true;
  if (!cell.empty() && cell.find_first_not_of('*') == cell.npos)
    return true;  // too wide for Fortran's format
  const auto is_small = [](char c) { return 'a' <= c && c <= 'z'; };
  if (cell.size() < 3 || cell[0] != '#' || std::ranges::any_of(cell, is_small) ||
      parse_cell(cell.substr(1), '.'))
    return false;
  const std::string_view rest = text.substr(cell.size());
  const bool numbers_follow = rest.size() > 1 && rest[0] != ' ' && (is_digit(rest[1]) || rest[1] == '-');
  return cell.ends_with('!') || cell.ends_with('?') || numbers_follow;
}

bool is_common_factor(std::string_view line) {
  const auto trim = [&] { line = line.substr(0, line.find_last_not_of(" \t") + 1); };
  if (line.starts_with("Common scale factor")) return true;
  trim();
  const std::string_view times = line.ends_with('*') ? "*" : "×";
  if (!line.ends_with(times) || line.find(times) != line.size() - times.size()) return false;
  line.remove_suffix(times.size()), trim();
  return !line.empty() && is_digit(line.back());
}

Index numbers_at_start_of(std::string_view line) {
  constexpr std::string_view kBetween = " \t,;\"";
  const auto is_letter = [](char c) { return ('a' <= c && c <= 'z') || ('A' <= c && c <= 'Z'); };
  // As in a namelist of Fortran, whose values go on in the next line.
  if (line.ends_with(',')) line.remove_prefix(line.rfind('=') + 1);
  Index numbers = 0;
  for (std::size_t at = 0; (at = line.find_first_not_of(kBetween, at)) != line.npos; ++numbers) {
    const std::string_view cell = line.substr(at, line.find_first_of(kBetween, at) - at);
    const bool is_wide_digit = cell >= "\uff10" && cell < "\uff1a";  // as Asian keyboards type them
    if (!is_wide_digit && std::none_of(cell.begin(), std::ranges::find_if(cell, is_letter), is_digit) &&
        !begins_with_missing_value(line.substr(at)))
      break;
    at += cell.size();
  }
  return numbers;
}

}  // namespace farsolve::client
