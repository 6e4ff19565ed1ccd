#pragma once

#include <cstdint>
#include <span>
#include <vector>

// What numbers show of their rounding, in whatever form they came. Each figure is a relative error, and zero
// if they show none. None depends on anything but the numbers and their order.
namespace farsolve::numeric {

inline constexpr double kSingleError = 0x1p-23;

// Whether a part of a matrix has short numbers at all. It looks at a few, and costs microseconds.
bool looks_rounded(std::span<const double> numbers);

struct MatrixRounding {
  // What holds for every entry: half a unit in the last digit of the longest, beside its first, or that each
  // is a float32. Whole numbers are exact, and so are all if at most one has four digits or more.
  double of_all = 0;
  // The same for three entries in four, if they are many and differ, even in other units. With fixed
  // decimals, it is their last place over their mean size.
  double of_most = 0;
  // Of the print that they could be, even if they count as exact; or zero.
  int possible_digits = 0;
  // The same for a print that counts as exact, if they are too many to have been typed: three digits with a
  // floating point, or whole numbers that all end in zeros.
  double of_exact_print = 0;
  bool has_short_ones = false;
  // They fit into a float32, but most are far from filling one. So they may be coarser than `of_all`.
  bool may_be_fixed_point = false;
};
MatrixRounding rounding_of_entries(std::span<const double> entries);

// What the last digits of a line's short entries can have added to its sum, in its own units.
struct SumRounding {
  double most = 0, typical = 0;
  bool may_be_typed = false;  // at most one has four digits or more, and they are not padded
  bool is_whole = false;
  bool is_fixed_point = false;  // whole in a unit of 2⁻ᵏ
};
// Of so many lines, one after the other. All may have changed units since, by one factor. Binary
// fixed-point numbers are whole ones in such a unit.
std::vector<SumRounding> rounding_of_sums(std::span<const double> entries, std::int64_t lines);

// The entries that give `of_all`, and those that are as fine with one digit less before the point.
struct LongestEntries {
  std::vector<std::int64_t> places;
  double as_fine_in_a_line = 0;  // so many of a usual line's entries have digits down to the same place
};
LongestEntries longest_entries(std::span<const double> entries, std::int64_t lines);

// The error of the print that makes one of the other, if there is one.
double rounding_between(double one, double other);

// As `of_all`. But loads are often typed, so they must also look computed: they differ, and are not a ramp,
// or halves and quarters. And some may be longer.
double rounding_of_loads(std::span<const double> loads);
// Loads of up to three digits may count as typed, and yet be a print if they are many, differ, and are no
// ramp. Then this is the last place that each would have had in it. Otherwise it is empty.
std::vector<double> last_places_of_typed_loads(std::span<const double> loads);

}  // namespace farsolve::numeric
