#pragma once

#include <span>
#include <vector>

// What numbers show of how they were shortened: to so many decimal or binary digits, or places. The noise
// that a sum or a change of units leaves in the last bits of a short decimal is overlooked.
namespace farsolve::numeric {

// Whether most numbers, in one of a few small samples, have fewer digits than float64, and are not just
// integers, or were float32's. It takes a tenth of a millisecond.
bool looks_rounded(std::span<const double> numbers);

struct LastDigit {
  double unit = 0;        // or zero, if no format holds the number
  int format = 0;         // counts from 1
  int zeros = 0;          // with which it ends in that format, in decimal digits
  bool is_whole = false;  // the format is that of integers
  bool is_stray = false;  // it is short, though in no format
};

// The formats that many of some numbers fill to the last digit.
class Formats {
 public:
  // They are all different, and above zero.
  explicit Formats(std::span<const double> magnitudes);

  bool empty() const { return formats_.empty(); }
  LastDigit last_digit_of(double magnitude) const;

 private:
  // Text gives a single back from its fewest digits, and so has other numbers.
  enum Base { kDecimal, kBinary, kSingleAsText, kBases };
  struct Number;
  struct Format {
    Base base;
    bool is_fixed;
    int digits;  // the place of the last one if it is fixed, and else their number
  };

  static Number analyse(double magnitude, Base first, Base last);
  // With how many zeros it ends, which is negative if it is too long.
  static int zeros_of(const Number& number, const Format& format);
  static double digits_to_write(std::span<const Number> numbers, const Format& format);

  std::vector<Format> formats_;  // each is of numbers that are too long for those before it
};

}  // namespace farsolve::numeric
