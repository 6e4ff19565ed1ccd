#include "examples/example.hpp"

#include <algorithm>

namespace farsolve::examples {

void Example::fill_block(std::span<const Index> rows, std::span<const Index> columns,
                         std::span<double> a) const {
  const Index parts = numbers_per_entry(dtype_);
  require(a.size() == rows.size() * columns.size() * parts, "there is room for the block");
  std::vector<double> whole(n_ * parts), b(parts);
  double* out = a.data();
  for (const Index i : rows) {
    fill(i, whole, b);
    for (const Index j : columns) out = std::copy_n(&whole[j * parts], parts, out);
  }
}

}  // namespace farsolve::examples
