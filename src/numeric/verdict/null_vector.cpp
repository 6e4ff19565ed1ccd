#include "numeric/verdict/null_vector.hpp"

#include <fmt/ranges.h>

#include "numeric/kernels/kernels.hpp"

namespace farsolve::numeric {

template <Entry E>
std::string describe_null_vector(std::span<const E> y) {
  constexpr Index kNamed = 5;
  const Index n = std::ssize(y);
  const double largest = max_abs<E>({y.data(), n, 1, n});
  if (largest == 0 || largest == kInfinity) return "";

  std::vector<Index> moving;
  for (Index j = 0; j < n; ++j) {
    if (modulus(y[j]) >= largest / 10) moving.push_back(j);
  }
  const std::string extent =
      fmt::format(" In all, {} unknowns between {} and {} move at least a tenth as much.", moving.size(),
                  moving.front(), moving.back());
  const bool more = std::ssize(moving) > kNamed;
  std::ranges::stable_sort(moving, std::greater(), [&](Index j) { return modulus(y[j]); });
  if (more) moving.resize(kNamed);
  return fmt::format("The unknowns that move most are {} (counting from 0).{}", fmt::join(moving, ", "),
                     more ? extent : "");
}

#define INSTANTIATE(E) template std::string describe_null_vector<E>(std::span<const E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
