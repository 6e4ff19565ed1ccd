#include "client/formats/cells.hpp"

#include <algorithm>

#include "client/formats/text.hpp"

namespace farsolve::client {
namespace {

constexpr std::string_view kDigits = "0123456789", kMinusSign = "\u2212";
// The last is the no-break space of Windows-1252.
constexpr std::string_view kSpaces[] = {" ", "\u00a0", "\u202f", "\xa0"};

bool take(std::string_view& text, std::string_view prefix) {
  return text.starts_with(prefix) && (text.remove_prefix(prefix.size()), true);
}

bool take_space(std::string_view& text) {
  return std::ranges::any_of(kSpaces, [&](std::string_view space) { return take(text, space); });
}

std::string_view take_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of(kDigits));
  text.remove_prefix(digits.size());
  return digits;
}

std::string_view trimmed(std::string_view text) {
  const auto take_last = [&](std::string_view space) {
    return text.ends_with(space) && (text.remove_suffix(space.size()), true);
  };
  while (take_space(text) || std::ranges::any_of(kSpaces, take_last)) continue;
  return text;
}

bool unwrap(std::string_view& text, char open, char close) {
  if (text.size() < 2 || text.front() != open || text.back() != close) return false;
  text = trimmed(text.substr(1, text.size() - 2));
  return true;
}

std::optional<double> parse_as_shown(std::string_view text, char decimal_mark) {
  if (decimal_mark == '.') {
    if (const auto plain = parse_real(text)) return plain;
  }
  std::string plain = take(text, "-") || take(text, kMinusSign) ? "-" : (take(text, "+"), "+");
  const std::string_view lead = take_digits(text);
  plain += lead;
  const bool may_be_grouped = !lead.empty() && lead.size() <= 3 && lead[0] != '0';
  while (may_be_grouped &&
         (take(text, decimal_mark == '.' ? "," : ".") || take(text, "'") || take_space(text))) {
    const std::string_view group = take_digits(text);
    if (group.size() != 3 || text.find_first_of("eEdD+-") != text.npos) return std::nullopt;
    plain += group;
  }
  if (decimal_mark == ',') {
    if (text.find('.') != text.npos || text == ",") return std::nullopt;
    if (take(text, ",")) plain += '.';
  }
  return parse_real(plain += text);
}

// Of the imaginary part, or 0 if that is all.
std::size_t start_of_second_term(std::string_view sum) {
  for (std::size_t i = 1; i < sum.size(); ++i) {
    if ((sum[i] == '+' || sum[i] == '-') && std::string_view("eEdD").find(sum[i - 1]) == sum.npos) return i;
  }
  return 0;
}

// After the quote that closes the one at `at`, or npos.
std::size_t end_of_quotes(std::string_view record, std::size_t at) {
  do {
    if ((at = record.find('"', at + 1)) == record.npos) return at;
  } while (++at < record.size() && record[at] == '"');
  return at;
}

// After the bracket that closes the one at `at`, if a number may stand between them, or else `at`.
std::size_t end_of_brackets(std::string_view record, std::size_t at) {
  const std::size_t end = record.find_first_not_of("0123456789+-.,eEdDij ", at + 1);
  return end != record.npos && record[end] == ')' ? end + 1 : at;
}

}  // namespace

Quotes split_into_cells(std::string_view record, char delimiter, std::vector<std::string_view>& cells) {
  cells.clear();
  for (std::size_t begin = 0; (begin = record.find_first_not_of(' ', begin)) != record.npos;) {
    const std::size_t guarded = record[begin] == '"'   ? end_of_quotes(record, begin)
                                : record[begin] == '(' ? end_of_brackets(record, begin)
                                                       : begin;
    if (guarded == record.npos) return Quotes::open;
    const std::size_t end = std::min(record.find(delimiter, guarded), record.size());
    std::string_view cell = trimmed(record.substr(begin, end - begin));
    const bool is_quoted = begin + cell.size() == guarded && unwrap(cell, '"', '"');
    if (!is_quoted && guarded > begin && cell.find('\n') != cell.npos) return Quotes::stray;
    if (is_quoted || !cell.empty() || delimiter != ' ') cells.push_back(cell);
    begin = end + 1;
  }
  while (!cells.empty() && cells.back().empty()) cells.pop_back();
  return Quotes::closed;
}

std::optional<CellValue> parse_cell(std::string_view cell, char decimal_mark) {
  const auto both = [&](std::string_view first, std::string_view second, double sign) {
    const auto real = parse_as_shown(trimmed(first), decimal_mark),
               imaginary = parse_as_shown(trimmed(second), decimal_mark);
    return real && imaginary ? std::optional(CellValue{*real, sign * *imaginary}) : std::nullopt;
  };
  const bool in_brackets = unwrap(cell, '(', ')');
  if (cell.ends_with('j') || cell.ends_with('i')) {
    cell.remove_suffix(1);
    const std::size_t sign = start_of_second_term(cell);
    if (sign > 0) return both(cell.substr(0, sign), cell.substr(sign + 1), cell[sign] == '-' ? -1 : 1);
    const auto imaginary = parse_as_shown(trimmed(cell), decimal_mark);
    return imaginary ? std::optional(CellValue{0, imaginary, !in_brackets}) : std::nullopt;
  }
  if (in_brackets) {
    const std::size_t comma = cell.find(',');
    if (comma == cell.npos || cell.rfind(',') != comma || decimal_mark != '.') return std::nullopt;
    return both(cell.substr(0, comma), cell.substr(comma + 1), 1);
  }
  const auto real = parse_as_shown(cell, decimal_mark);
  return real ? std::optional(CellValue{*real}) : std::nullopt;
}

bool may_be_a_debit(std::string_view cell, char decimal_mark) {
  return unwrap(cell, '(', ')') && !cell.starts_with('-') && parse_as_shown(cell, decimal_mark);
}

bool is_word(std::string_view cell) {
  if (cell.empty() || cell == "+" || cell == "-" || parse_real(cell)) return false;
  const auto are_letters = [](unsigned char one, unsigned char next) {
    return one < 128 && std::isalpha(one) && std::isalpha(next);
  };
  take(cell, kMinusSign);
  const std::size_t first = cell.find_first_not_of("(+-. ");
  return first == cell.npos || kDigits.find(cell[first]) == kDigits.npos ||
         std::ranges::adjacent_find(cell, are_letters) != cell.end();
}

}  // namespace farsolve::client
