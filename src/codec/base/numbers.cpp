#include "codec/base/numbers.hpp"

#include "core/vectorize.hpp"

namespace farsolve::codec {

FARSOLVE_VECTORIZED Word bits_in_use(const double* numbers, Index count) {
  Word used = 0;
  for (Index j = 0; j < count; ++j) used |= bits_of(numbers[j]);
  return used;
}

}  // namespace farsolve::codec
