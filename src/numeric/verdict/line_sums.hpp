#pragma once

#include <array>

#include "numeric/entry.hpp"
#include "numeric/last_digits.hpp"

// A line is a row or a column. If a body is free to translate, each of its lines sums to zero. So what the
// sums of a stored one hold is supports, or errors. Errors have the size, the mean and the scatter that the
// last digits foretell. Supports are larger, or more orderly.
namespace farsolve::numeric {

// How numbers were shortened.
enum class Shortening { to_nearest, toward_zero, down, up };
inline constexpr std::array kShortenings{Shortening::to_nearest, Shortening::toward_zero, Shortening::down,
                                         Shortening::up};
// What that adds to a number on average, in units of its last digit.
double mean_error(Shortening shortening, double number);

struct SampledLine {
  std::span<const double> numbers;
  bool is_drawn;  // at random. Or else it was picked for its sum, and says nothing of the others.
};

struct LineSums {
  enum Kind {
    zero,
    support,
    rounding,
    noise,  // tiny and of either sign, though no digits account for it
  };

  std::vector<Kind> kinds;       // of each line
  std::vector<Formats> formats;  // likewise
  std::vector<double> factors;   // by which its numbers must be divided to be in those
  bool look_shortened = false;   // many numbers fill a format, and are not whole
  bool were_rescaled = false;    // they are short but for a factor
  bool are_orderly = false;      // as shortening would hardly leave them, so that the numbers are exact
  bool show_no_errors = false;   // though they are small enough to
};

LineSums judge_sums(std::span<const SampledLine> lines);

}  // namespace farsolve::numeric
