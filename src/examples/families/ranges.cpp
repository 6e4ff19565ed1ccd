// Random matrices at the edges of FP64's range, or spread over much of it.

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

// n scales from 10^lowest to 10^highest, in no order.
std::vector<double> scales(Index n, Noise noise, double lowest, double highest) {
  std::vector<double> values(n);
  for (Index k = 0; k < n; ++k) values[k] = power_of_ten(noise.between(k, lowest, highest));
  return values;
}

// Rows are scaled by 10^RowsFrom to 10^RowsTo, and columns by up to 10^±Columns. x undoes the columns'
// scales, so that every column matters to b, and shrinks with n, so that b cannot overflow.
template <int RowsFrom, int RowsTo, int Columns = 0>
std::unique_ptr<Example> scaled(Index n, Noise noise) {
  const std::vector<double> rows = scales(n, noise.branch(n), RowsFrom, RowsTo);
  const std::vector<double> columns = scales(n, noise.branch(n + 1), -Columns, Columns);
  std::vector<double> x = noise.branch(n + 2).vector(n);
  for (Index j = 0; j < n; ++j) x[j] /= columns[j] * n;
  return with_solution(x, [=](Index i, Row row) {
    noise.branch(i).fill(row);
    for (Index j = 0; j < n; ++j) row[j] *= rows[i] * columns[j];
  });
}

// No scaling of rows and columns can undo this.
std::unique_ptr<Example> wide_entries(Index n, Noise noise) {
  return with_random_solution(n, noise, [=, sizes = geometric(21, 20)](Index i, Row row) {
    noise.branch(i).fill(row);
    const Noise choice = noise.branch(n + i);
    for (Index j = 0; j < n; ++j) row[j] *= j == i ? 1 : sizes[choice.below(j, std::ssize(sizes))];
  });
}

constexpr Family kFamilies[] = {
    {"huge", "random, near 1e300", Nature::regular, scaled<300, 300>},
    {"near-overflow", "random, near 1e308, so that the norm of A overflows", Nature::regular,
     scaled<308, 308>},
    {"tiny", "random, near 1e-300", Nature::regular, scaled<-300, -300>},
    {"subnormal", "random, near 1e-310, below the normal numbers", Nature::regular, scaled<-310, -310>},
    {"scaled-rows", "random, with rows scaled over 20 orders of magnitude", Nature::regular, scaled<-10, 10>},
    {"scaled-columns", "random, with columns scaled over 20 orders", Nature::regular, scaled<0, 0, 10>},
    {"scaled-both", "random, with rows and columns each scaled over 20 orders", Nature::regular,
     scaled<-10, 10, 10>},
    {"extreme-rows", "random, with rows scaled from 1e-290 to 1e290", Nature::regular, scaled<-290, 290>},
    {"wide-entries", "each entry has its own size, over 20 orders", Nature::regular, wide_entries},
};

}  // namespace

std::span<const Family> ranges_families() { return kFamilies; }

}  // namespace farsolve::examples
