#include "numeric/low_rank/fine/digits.hpp"

#include <cstring>
#include <numeric>

#include "core/validation.hpp"
#include "core/vectorize.hpp"
#include "numeric/low_rank/fine/lanes.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric::low_rank::digits {
namespace {

// The header is the upper half of the scale, whose last three bits give way to the width.
constexpr std::uint32_t kWidthBits = 7, kRaw = 7;
// The squares of numbers between these are in range.
constexpr double kLeast = 0x1p-480, kMost = 0x1p480;

Bytes bytes_of(std::uint32_t width) { return width == kRaw ? sizeof(double) : width; }
double scale_in(std::uint32_t header) {
  return std::bit_cast<double>(std::uint64_t(header & ~kWidthBits) << 32);
}
double largest_integer(std::uint32_t width) { return double((Index(1) << (8 * width - 1)) - 1); }

template <class Integer>
Integer load(const std::byte* from, std::size_t i) {
  Integer value;
  std::memcpy(&value, from + i * sizeof value, sizeof value);
  return value;
}

template <class Integer>
void store(std::byte* to, std::size_t i, Integer value) {
  std::memcpy(to + i * sizeof value, &value, sizeof value);
}

FARSOLVE_VECTORIZED double largest_of(std::span<const double> numbers) {
  std::int64_t largest = 0;
  for (const double number : numbers) largest = std::max(largest, magnitude_bits(number));
  return std::bit_cast<double>(largest);
}

// An integer of three, five or six bytes lies in two planes: all the high parts, and then all the low ones.
template <class High, class Low = void>
struct Planes {
  static constexpr int low_bits() {
    if constexpr (std::is_void_v<Low>) {
      return 0;
    } else {
      return 8 * sizeof(Low);
    }
  }

  // Adding 1.5·2⁵² leaves the nearest integer in the low bits.
  FARSOLVE_VECTORIZED static void write(std::span<const double> numbers, double factor,
                                        std::byte* __restrict to) {
    for (std::size_t i = 0; i < numbers.size(); ++i)
      store(to, i, High(std::bit_cast<std::uint64_t>(numbers[i] * factor + 0x1.8p52) >> low_bits()));
    if constexpr (low_bits() > 0) {
      to += numbers.size() * sizeof(High);
      for (std::size_t i = 0; i < numbers.size(); ++i)
        store(to, i, Low(std::bit_cast<std::uint64_t>(numbers[i] * factor + 0x1.8p52)));
    }
  }

  FARSOLVE_VECTORIZED static void read(const std::byte* __restrict from, double scale,
                                       std::span<double> numbers) {
    for (std::size_t i = 0; i < numbers.size(); ++i) {
      double integer = std::int32_t(load<High>(from, i));
      if constexpr (low_bits() > 0) {
        const std::int32_t low = load<Low>(from + numbers.size() * sizeof(High), i);
        integer = integer * (1 << low_bits()) + low;
      }
      numbers[i] = integer * scale;
    }
  }
};

void with_planes(std::uint32_t width, const auto& use) {
  if (width == 1) use(Planes<std::int8_t>());
  if (width == 2) use(Planes<std::int16_t>());
  if (width == 3) use(Planes<std::int16_t, std::uint8_t>());
  if (width == 4) use(Planes<std::int32_t>());
  if (width == 5) use(Planes<std::int32_t, std::uint8_t>());
  if (width == 6) use(Planes<std::int32_t, std::uint16_t>());
}

// Rounding to multiples of a step errs by step/√12.
std::uint32_t header_for(std::span<const double> numbers, Allowance allowance) {
  const double largest = largest_of(numbers);
  if (largest == 0) return 0;
  if (!(largest < kMost)) return kRaw;
  const double root = std::sqrt(double(numbers.size()));
  if (largest * root <= allowance.absolute) return 0;
  if (largest < kLeast) return kRaw;
  const bool may_be_relative = allowance.relative * largest * root > allowance.absolute;
  const double relative = may_be_relative ? allowance.relative * std::sqrt(sum_of_squares(numbers)) : 0;
  const double step = std::max(allowance.absolute, relative) * std::sqrt(12.0) / root;
  std::uint32_t width = 1;
  while (width < kRaw && largest > step * largest_integer(width)) ++width;
  if (width == kRaw) return kRaw;
  const auto scale = std::uint32_t(std::bit_cast<std::uint64_t>(largest / largest_integer(width)) >> 32);
  return (scale | kWidthBits) + 1 + width;  // rounded up
}

}  // namespace

FARSOLVE_VECTORIZED double sum_of_squares(std::span<const double> numbers) {
  Lanes a = {}, b = {}, c = {}, d = {};
  std::size_t i = 0;
  for (; i + 16 <= numbers.size(); i += 16) {
    const Lanes* const x = reinterpret_cast<const Lanes*>(&numbers[i]);
    a += x[0] * x[0], b += x[1] * x[1], c += x[2] * x[2], d += x[3] * x[3];
  }
  double sum = sum_of_lanes(a, b, c, d);
  for (; i < numbers.size(); ++i) sum += numbers[i] * numbers[i];
  return sum;
}

std::byte* write(std::span<const double> numbers, Allowance allowance, std::byte* to) {
  const std::uint32_t header = header_for(numbers, allowance), width = header & kWidthBits;
  store(to, 0, header);
  to += kHeaderSize;
  if (width == kRaw) std::memcpy(to, numbers.data(), numbers.size_bytes());
  with_planes(width, [&](auto planes) { planes.write(numbers, 1 / scale_in(header), to); });
  return to + std::ssize(numbers) * bytes_of(width);
}

const std::byte* read(const std::byte* from, std::span<double> numbers) {
  const auto header = load<std::uint32_t>(from, 0), width = header & kWidthBits;
  from += kHeaderSize;
  if (width == 0) std::ranges::fill(numbers, 0);
  if (width == kRaw && !numbers.empty()) std::memcpy(numbers.data(), from, numbers.size_bytes());
  with_planes(width, [&](auto planes) { planes.read(from, scale_in(header), numbers); });
  return from + std::ssize(numbers) * bytes_of(width);
}

const std::byte* skip(const std::byte* from, Index numbers, const std::byte* end) {
  validate(kHeaderSize <= end - from, "a run has its header");
  const Bytes size = kHeaderSize + numbers * bytes_of(load<std::uint32_t>(from, 0) & kWidthBits);
  validate(size <= end - from, "a run has all its numbers");
  return from + size;
}

}  // namespace farsolve::numeric::low_rank::digits
