#include "core/parts.hpp"

#include <bit>
#include <cmath>
#include <cstdint>

namespace farsolve {
namespace {

// Only an exponent of all ones carries into the sign when one is added. Without a branch, this vectorises.
bool are_finite(std::span<const double> numbers) {
  constexpr std::uint64_t kExponent = 0x7ffULL << 52, kExponentOne = 1ULL << 52;
  std::uint64_t carries = 0;
  for (const double number : numbers)
    carries |= (std::bit_cast<std::uint64_t>(number) & kExponent) + kExponentOne;
  return carries >> 63 == 0;
}

}  // namespace

Status check_finite(std::string_view name, Index cols, Index first, std::span<const double> numbers,
                    Dtype dtype) {
  if (are_finite(numbers)) return {};
  const auto bad = std::ranges::find_if(numbers, [](double number) { return !std::isfinite(number); });
  const Index entry = first + (bad - numbers.begin()) / numbers_per_entry(dtype);
  return error(Code::invalid, "{} has {} at row {}, column {} (counting from 0); every entry must be finite",
               name, std::isnan(*bad) ? "a NaN" : "an infinity", entry / cols, entry % cols);
}

}  // namespace farsolve
