#include "core/parts.hpp"

#include <cmath>

namespace farsolve {

Status check_finite(std::string_view name, Index cols, Index first, std::span<const double> numbers) {
  const auto bad = std::ranges::find_if(numbers, [](double number) { return !std::isfinite(number); });
  if (bad == numbers.end()) return {};
  const Index entry = first + (bad - numbers.begin());
  return error(Code::invalid, "{} has {} at row {}, column {} (counting from 0); every entry must be finite",
               name, std::isnan(*bad) ? "a NaN" : "an infinity", entry / cols, entry % cols);
}

}  // namespace farsolve
