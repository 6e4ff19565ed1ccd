#pragma once

#include <algorithm>
#include <functional>

namespace farsolve {

// Of at least one value. Of an even number, the higher of the middle two.
template <class Values, class Projection = std::identity>
auto median(Values values, Projection projection = {}) {
  std::ranges::stable_sort(values, {}, projection);
  return values[values.size() / 2];
}

}  // namespace farsolve
