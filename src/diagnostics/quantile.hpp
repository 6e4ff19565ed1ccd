#pragma once

#include <algorithm>
#include <vector>

namespace farsolve::diagnostics {

// The value that this fraction of the others is below. Zero if there are none.
inline double quantile(std::vector<double> values, double fraction) {
  if (values.empty()) return 0;
  std::ranges::sort(values);
  return values[std::min(values.size() - 1, std::size_t(fraction * double(values.size())))];
}

}  // namespace farsolve::diagnostics
