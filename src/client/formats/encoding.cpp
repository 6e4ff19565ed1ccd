#include "client/formats/encoding.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "core/api/accuracy.hpp"

namespace farsolve::client {
namespace {

static_assert(std::endian::native == std::endian::little,
              "numbers are stored and sent as they lie in memory");

// Returns whether all were exact.
template <class Element>
bool widen(std::span<double> numbers, bool big_endian) {
  if (std::is_same_v<Element, double> && !big_endian) return true;
  constexpr Index kRun = 256;
  bool exact = true;
  std::array<Element, kRun> elements;
  for (Index end = std::ssize(numbers); end > 0; end -= kRun) {  // backwards, since elements may be narrower
    const Index first = std::max<Index>(0, end - kRun), count = end - first;
    char* const bytes = reinterpret_cast<char*>(elements.data());
    std::memcpy(bytes, reinterpret_cast<const char*>(numbers.data()) + first * sizeof(Element),
                count * sizeof(Element));
    for (Index i = 0; big_endian && i < count; ++i)
      std::reverse(bytes + i * sizeof(Element), bytes + (i + 1) * sizeof(Element));
    for (Index i = 0; i < count; ++i) {
      numbers[first + i] = double(elements[i]);
      if constexpr (std::is_integral_v<Element> && sizeof(Element) == sizeof(double))
        exact &= __int128_t(numbers[first + i]) == __int128_t(elements[i]);
    }
  }
  return exact;
}

struct Known {
  std::string_view code, word;
  Encoding encoding;
};

template <class Element, Dtype dtype = pb::FLOAT64>
constexpr Encoding kOf = {sizeof(Element), dtype, widen<Element>,
                          std::is_same_v<Element, float> ? kFloat32Rounding : 0};

constexpr Known kKnown[] = {
    {"f8", "float64", kOf<double>},     {"c16", "complex128", kOf<double, pb::COMPLEX128>},
    {"f4", "float32", kOf<float>},      {"c8", "complex64", kOf<float, pb::COMPLEX128>},
    {"i8", "int64", kOf<std::int64_t>}, {"u8", "uint64", kOf<std::uint64_t>},
    {"i4", "int32", kOf<std::int32_t>}, {"u4", "uint32", kOf<std::uint32_t>},
    {"i2", "int16", kOf<std::int16_t>}, {"u2", "uint16", kOf<std::uint16_t>},
    {"i1", "int8", kOf<std::int8_t>},   {"u1", "uint8", kOf<std::uint8_t>}};

}  // namespace

Result<Encoding> Encoding::named(std::string_view name) {
  const bool is_code = name.find_first_of("<>|=") == 0;
  for (auto [code, word, encoding] : kKnown) {
    encoding.big_endian = name.starts_with('>');
    if (is_code ? name.substr(1) == code : name == word) return encoding;
  }
  return error(Code::invalid,
               "has the unsupported dtype '{}'; use float64, float32, complex128, complex64 or integers",
               name);
}

void Encoding::decode(std::span<double> numbers, std::string_view file) const {
  if (widen(numbers, big_endian)) return;
  throw Failure(error(Code::invalid, "{} has integers that float64 cannot hold exactly", file));
}

}  // namespace farsolve::client
