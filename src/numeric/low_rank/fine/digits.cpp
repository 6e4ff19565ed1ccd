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
// That of a tight run has the sign, and its last five bits count each number's.
constexpr std::uint32_t kTight = 1U << 31, kMostBits = 31;
static_assert(kNoRun == kTight);
// The squares of numbers between these are in range.
constexpr double kLeast = 0x1p-480, kMost = 0x1p480;

Bytes size_of(Index numbers, std::uint32_t header) {
  if (header & kTight) return ceil_div(numbers * Index(header & kMostBits), 8);
  return numbers * Bytes((header & kWidthBits) == kRaw ? sizeof(double) : header & kWidthBits);
}
double scale_in(std::uint32_t header) {
  return std::bit_cast<double>(std::uint64_t(header & ~(header & kTight ? kTight | kMostBits : kWidthBits))
                               << 32);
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

void write_bits(std::span<const double> numbers, double factor, int bits, std::byte* to) {
  const std::uint64_t mask = (std::uint64_t(1) << bits) - 1;
  std::uint64_t waiting = 0;
  int count = 0;
  for (const double number : numbers) {
    waiting |= (std::bit_cast<std::uint64_t>(number * factor + 0x1.8p52) & mask) << count;
    count += bits;
    // The run's largest size leaves room for this.
    store(to, 0, waiting);
    to += count >> 3, waiting >>= count & ~7, count &= 7;
  }
}

void read_bits(const std::byte* from, double scale, int bits, std::span<double> numbers) {
  const Index count = std::ssize(numbers), size = ceil_div(count * bits, 8);
  const auto number_in = [=](std::uint64_t word, Index at) {
    return double(std::int64_t(word << (64 - bits - (at & 7))) >> (64 - bits)) * scale;
  };
  Index i = 0, at = 0;
  for (; i < count && (at >> 3) + 8 <= size; ++i, at += bits)
    numbers[i] = number_in(load<std::uint64_t>(from + (at >> 3), 0), at);
  std::uint64_t last = 0;
  const Index first = std::max<Index>(0, size - 8);
  std::memcpy(&last, from + first, size - first);
  for (; i < count; ++i, at += bits) numbers[i] = number_in(last >> (8 * ((at >> 3) - first)), at);
}

// Rounding to multiples of a step errs by step/√12.
std::uint32_t header_for(std::span<const double> numbers, Allowance allowance, bool may_be_tight) {
  const double largest = largest_of(numbers);
  if (largest == 0) return 0;
  if (!(largest < kMost)) return kRaw;
  const double root = std::sqrt(double(numbers.size()));
  if (largest * root <= allowance.absolute) return 0;
  if (largest < kLeast) return kRaw;
  const bool may_be_relative = allowance.relative * largest * root > allowance.absolute;
  const double relative = may_be_relative ? allowance.relative * std::sqrt(sum_of_squares(numbers)) : 0;
  const double step = std::max(allowance.absolute, relative) * std::sqrt(12.0) / root;
  const auto scale_for = [largest](double integer) {
    return std::uint32_t(std::bit_cast<std::uint64_t>(largest / integer) >> 32);
  };
  if (may_be_tight && largest < step * double(1 << (kMostBits - 2))) {
    const std::uint32_t bits = 1 + std::bit_width(std::uint32_t(largest / step) + 1);
    return kTight | ((scale_for(double((1U << (bits - 1)) - 1)) | kMostBits) + 1 + bits);  // rounded up
  }
  std::uint32_t width = 1;
  while (width < kRaw && largest > step * largest_integer(width)) ++width;
  if (width == kRaw) return kRaw;
  return (scale_for(largest_integer(width)) | kWidthBits) + 1 + width;  // likewise
}

std::byte* write_run(std::span<const double> numbers, std::uint32_t header, std::byte* to) {
  store(to, 0, header);
  to += kHeaderSize;
  if (header & kTight) {
    write_bits(numbers, 1 / scale_in(header), int(header & kMostBits), to);
  } else {
    if ((header & kWidthBits) == kRaw) std::memcpy(to, numbers.data(), numbers.size_bytes());
    with_planes(header & kWidthBits, [&](auto planes) { planes.write(numbers, 1 / scale_in(header), to); });
  }
  return to + size_of(std::ssize(numbers), header);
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
  return write_run(numbers, header_for(numbers, allowance, false), to);
}

std::byte* write_tightly(std::span<const double> numbers, Allowance allowance, std::byte* to) {
  return write_run(numbers, header_for(numbers, allowance, true), to);
}

const std::byte* read(const std::byte* from, std::span<double> numbers) {
  const auto header = load<std::uint32_t>(from, 0), width = header & kWidthBits;
  from += kHeaderSize;
  if (header & kTight) {
    read_bits(from, scale_in(header), int(header & kMostBits), numbers);
  } else {
    if (width == 0) std::ranges::fill(numbers, 0);
    if (width == kRaw && !numbers.empty()) std::memcpy(numbers.data(), from, numbers.size_bytes());
    with_planes(width, [&](auto planes) { planes.read(from, scale_in(header), numbers); });
  }
  return from + size_of(std::ssize(numbers), header);
}

const std::byte* skip(const std::byte* from, Index numbers, const std::byte* end) {
  validate(kHeaderSize <= end - from, "a run has its header");
  const auto header = load<std::uint32_t>(from, 0);
  validate(!(header & kTight) || (header & kMostBits) > 0, "a tight run's numbers have bits");
  const Bytes size = kHeaderSize + size_of(numbers, header);
  validate(size <= end - from, "a run has all its numbers");
  return from + size;
}

}  // namespace farsolve::numeric::low_rank::digits
