#include "core/api/parts.hpp"

#include <bit>
#include <cstdint>

#include "core/vectorize.hpp"

namespace farsolve {
namespace {

// Only an exponent of all ones carries into the sign when one is added. Without a branch, this vectorises.
FARSOLVE_VECTORIZED bool are_finite(std::span<const double> numbers) {
  constexpr std::uint64_t kExponent = 0x7ffULL << 52, kExponentOne = 1ULL << 52;
  std::uint64_t carries = 0;
  for (const double number : numbers)
    carries |= (std::bit_cast<std::uint64_t>(number) & kExponent) + kExponentOne;
  return carries >> 63 == 0;
}

}  // namespace

std::vector<Digest> digests_in(std::string_view manifest) {
  constexpr std::size_t kDigestSize = 32;
  std::vector<Digest> digests;
  for (; manifest.size() >= kDigestSize; manifest.remove_prefix(kDigestSize))
    digests.emplace_back(manifest.substr(0, kDigestSize));
  return digests;
}

std::string as_ranges(const std::vector<Index>& sorted) {
  constexpr std::size_t kShown = 20;
  std::vector<std::string> ranges;
  for (std::size_t first = 0, last = 0; first < sorted.size(); first = ++last) {
    while (last + 1 < sorted.size() && sorted[last + 1] == sorted[last] + 1) ++last;
    ranges.push_back(first == last ? std::to_string(sorted[first])
                                   : fmt::format("{}-{}", sorted[first], sorted[last]));
  }
  if (ranges.size() > kShown)
    ranges.resize(kShown), ranges.push_back(fmt::format("... ({} in all)", sorted.size()));
  return fmt::format("{}", fmt::join(ranges, ", "));
}

// These look at bits, since to compare a signalling NaN would end a Fortran program that traps them.
std::optional<Index> first_not_finite(std::span<const double> numbers) {
  if (are_finite(numbers)) return {};
  return std::ranges::find_if(numbers,
                              [](double number) {
                                return !are_finite({&number, 1});
                              }) -
         numbers.begin();
}

Error not_finite(std::string_view name, double number, Index row, Index column) {
  return error(Code::invalid, "{} has {} at row {}, column {} (counting from 0); every entry must be finite",
               name, std::bit_cast<std::uint64_t>(number) << 12 != 0 ? "a NaN" : "an infinity", row, column);
}

Status check_finite(std::string_view name, Index cols, Index first, std::span<const double> numbers,
                    Dtype dtype) {
  const std::optional<Index> bad = first_not_finite(numbers);
  if (!bad) return {};
  const Index entry = first + *bad / numbers_per_entry(dtype);
  return not_finite(name, numbers[*bad], entry / cols, entry % cols);
}

}  // namespace farsolve
