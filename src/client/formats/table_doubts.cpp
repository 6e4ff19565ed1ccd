#include "client/formats/table_doubts.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>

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

// In small letters. "nodePosX_1" has node, pos, x and 1.
std::vector<std::string> words_of(std::string_view heading, bool capitals_divide = true) {
  const auto is_between = [](char c) { return std::string_view(" _.:#-/()[]").find(c) != std::string::npos; };
  const auto is_capital = [](char c) { return 'A' <= c && c <= 'Z'; };
  std::vector<std::string> words;
  for (char before = ' '; const char c : heading) {
    if (!is_between(c)) {
      if (is_between(before) || is_digit(c) != is_digit(before) ||
          (capitals_divide && is_capital(c) && before >= 'a'))
        words.emplace_back();
      words.back() += is_capital(c) ? char(c - 'A' + 'a') : c;
    }
    before = c;
  }
  return words;
}

// Whether it has a word that is telling, and no others but `fillers`. A capital may begin no word, as in
// "DoF".
template <class Test>
bool is_made_of(std::string_view heading, const Test& is_telling, std::span<const std::string_view> fillers) {
  const auto is_other = [&](std::string_view word) {
    return !is_telling(word) && std::ranges::count(fillers, word) == 0;
  };
  const auto holds = [&](const std::vector<std::string>& words) {
    return std::ranges::any_of(words, is_telling) && std::ranges::none_of(words, is_other);
  };
  return holds(words_of(heading)) || holds(words_of(heading, /*capitals_divide=*/false));
}

bool is_axis(char c) { return c == 'x' || c == 'y' || c == 'z'; }

// With or without its axis, as in "xcoord" and "posy".
bool names_a_place(std::string_view word) {
  constexpr std::string_view kPlaces[] = {
      "coor",       "coord",       "coords",   "coordinate", "coordinates", "crd",      "koord",
      "koordinate", "koordinaten", "pos",      "position",   "positions",   "loc",      "location",
      "points",     "centroid",    "xyz",      "easting",    "northing",    "latitude", "longitude",
      "depth",      "elevation",   "chainage", "distance",   "radius",      "abscissa"};
  // These may be load cases, unless they have an axis.
  constexpr std::string_view kBesideAnAxis[] = {"", "node", "point", "center", "centre", "vertex", "grid"};
  const auto is_rest = [&](std::string_view rest) {
    return std::ranges::count(kPlaces, rest) + std::ranges::count(kBesideAnAxis, rest) > 0;
  };
  return std::ranges::count(kPlaces, word) > 0 || (is_axis(word.front()) && is_rest(word.substr(1))) ||
         (is_axis(word.back()) && is_rest(word.substr(0, word.size() - 1)));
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

void NodalValues::add(const CellValue& value) {
  if (run_ == 0 || value.real != last_) {
    if (run_ > 0) ++runs_, fewest_ = std::min(fewest_, run_), step_ = std::gcd(step_, run_);
    run_ = 0;
  }
  ++run_, last_ = value.real;
}

bool NodalValues::are_possible() const {
  constexpr Index kFewestNodes = 8, kMostUnknowns = 6;
  return runs_ >= kFewestNodes && fewest_ <= kMostUnknowns && std::gcd(step_, run_) > 1;
}

void SplitNumbers::add(std::span<const CellValue> row, bool is_split_at_spaces) {
  if (row.empty()) return;
  is_split_.resize(row.size() - 1, !is_split_at_spaces);
  for (std::size_t k = 0; k + 1 < row.size(); ++k) {
    const bool is_split = !row[k].imaginary && row[k + 1].is_imaginary_alone;
    is_split_[k] = is_split_at_spaces ? is_split_[k] || is_split : is_split_[k] && is_split;
  }
}

std::optional<Index> SplitNumbers::column() const {
  const auto found = std::find(is_split_.begin(), is_split_.end(), true);
  return found == is_split_.end() ? std::nullopt : std::optional(found - is_split_.begin());
}

void TouchingFields::add(std::string_view cell) {
  constexpr std::size_t kExponent = 4, kLongestWholePart = 3, kFewestDecimals = 4;
  has_letters_ = has_letters_ || cell.find_first_of("eEdD") != cell.npos;
  if (cell.size() <= kExponent || !is_digit(cell.back())) return;
  const std::size_t sign = cell.size() - kExponent, mark = cell.find_first_of(".,");
  if ((cell[sign] != '-' && cell[sign] != '+') || mark > sign || cell.find_first_of("eEdD") != cell.npos)
    return;
  const std::size_t whole = std::ranges::count_if(cell.substr(0, mark), is_digit);
  if (whole <= 1 && sign - mark > kFewestDecimals) return;
  if (std::string& first = whole > kLongestWholePart ? unlikely_ : possible_; first.empty()) first = cell;
}

bool heads_complex_parts(std::span<const std::string_view> headings) {
  using Words = std::vector<std::string>;
  using Names = std::initializer_list<std::string_view>;
  const auto without = [](Words words, Names names) {
    std::erase_if(words, [&](const std::string& word) {
      return std::ranges::any_of(names, [&](std::string_view name) {
        return name.ends_with('*') ? word.starts_with(name.substr(0, name.size() - 1)) : word == name;
      });
    });
    return words;
  };
  std::vector<Words> cells;
  for (const std::string_view heading : headings) {
    const std::string_view name = heading.substr(0, heading.find_first_of("([{"));
    if (Words words = without(words_of(name), {"part", "parts", "and", "deg", "rad"}); !words.empty())
      cells.push_back(std::move(words));
  }
  // Two neighbours name the parts, and are otherwise alike.
  const auto has_pair = [&](Names first, Names second) {
    return std::ranges::adjacent_find(cells, [&](const Words& left, const Words& right) {
             const Words rest = without(left, first);
             return rest != left && rest != right && rest == without(right, second);
           }) != cells.end();
  };
  return has_pair({"r", "re", "real*"}, {"i", "im", "img", "imag*"}) ||
         has_pair({"abs", "mag", "magnitude", "amp", "amplitude", "modulus", "betrag", "d", "b", "db"},
                  {"phase", "arg", "angle", "ang"});
}

bool is_heading_of_labels(std::string_view cell) {
  constexpr std::string_view kWords[] = {"node", "nodes", "nodeid", "nodeno", "nid", "dof",   "dofs", "id",
                                         "ids",  "index", "idx",    "no",     "nr",  "label", "row"};
  constexpr std::string_view kFillers[] = {"number", "num", "point", "grid", "element", "vertex", "global"};
  const auto is_telling = [&](std::string_view word) { return std::ranges::count(kWords, word) > 0; };
  return is_made_of(cell, is_telling, kFillers);
}

bool is_heading_of_coordinates(std::string_view cell) {
  constexpr std::string_view kFillers[] = {"node", "nodal",   "point",   "center", "centre", "vertex", "grid",
                                           "cell", "global",  "m",       "cm",     "mm",     "km",     "in",
                                           "ft",   "0",       "1",       "2",      "3",      "dm",     "um",
                                           "nm",   "\u00b5m", "\u03bcm", "\xb5m",  "inch",   "inches", "feet",
                                           "yd",   "meter",   "meters",  "metre",  "metres"};
  return is_made_of(cell, names_a_place, kFillers);
}

bool are_numbered_cases(std::span<const std::string_view> headings) {
  const auto stem = [](std::string_view cell) {
    return cell.substr(0, cell.find_last_not_of("0123456789") + 1);
  };
  return std::ranges::all_of(headings, [&](std::string_view cell) {
    return cell.empty() || (stem(cell) != cell && stem(cell) == stem(headings.back()));
  });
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
