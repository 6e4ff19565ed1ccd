#pragma once

#include <ctime>

#include "matrix/near_products.hpp"
#include "matrix/part_products.hpp"
#include "matrix/strip_shares.hpp"
#include "numeric/refinement/refinement.hpp"

namespace farsolve::bench {

// What each kind of pass costs a reader of these strips: for one load case, and for a hundred in batches.
template <numeric::Entry E>
void time_passes(const matrix::Rows& rows, const numeric::Scaling& scaling) {
  using numeric::Summation;
  constexpr Index kLoads = 100, kBatch = 2;
  const Index n = rows.shape().n;
  const numeric::Vector<E> numbers = numeric::random_vector<E>(n * kLoads, 1);
  const numeric::View<const E> x{numbers.data(), n, kLoads, n};
  std::vector<numeric::View<const E>> batches;
  for (Index k = 0; k < kLoads; k += kBatch) batches.push_back(x.col_range(k, k + kBatch));
  const auto cpu_s = [&](const auto& work) {
    double best = numeric::kInfinity;
    for (int round = 0; round < 3; ++round) {
      const std::clock_t start = std::clock();
      work();
      best = std::min(best, double(std::clock() - start) / CLOCKS_PER_SEC);
    }
    return best / double(rows.parts().size());
  };
  const std::array<std::pair<Summation, const char*>, 3> kinds{
      {{Summation::coarse, "coarse"}, {Summation::near, "near"}, {Summation::working, "exact"}}};
  for (const auto& kind : kinds) {
    const Summation summation = kind.first;
    const bool is_exact = !is_by_factors(summation);
    const double one = cpu_s([&] {
      for (const matrix::Part& part : rows.parts()) {
        Digest content;
        matrix::StripShares().multiply<E>(rows, part.showing(is_exact ? &content : nullptr), scaling,
                                          x.col_range(0, 1), summation, {1, 1}, false,
                                          [](Index, const auto&) {});
      }
    });
    const double many = cpu_s([&] {
      for (const matrix::Part& part : rows.parts()) {
        Digest content;
        is_exact
            ? matrix::multiply_together<E>(rows, std::array{part.showing(&content)}, scaling, batches, false)
            : matrix::multiply_nearly<E>(rows, {&part, 1}, scaling, batches, summation);
      }
    });
    fmt::print("CPU-s a strip, {}: {:.3f} for one load case, {:.3f} for {}\n", kind.second, one, many,
               kLoads);
  }
}

}  // namespace farsolve::bench
