#pragma once

#include <regex>

#include "tests/unit/numeric/problem.hpp"

// Bodies that float, or nearly do, and regular systems that could be mistaken for them.
namespace farsolve::numeric {

// Each entry is multiplied by 1 + deviation · Gaussian noise, as quadrature would do.
inline Problem with_noise(const Problem& problem, double deviation, std::uint64_t seed = 1) {
  const auto noise = gaussian(problem.n, problem.n, seed);
  for (Index k = 0; k < problem.n * problem.n; ++k) problem.stored.data[k] *= 1 + deviation * noise.data[k];
  return problem;
}

// Every seventh unknown is held by a huge diagonal entry.
inline Problem with_penalties(const Problem& problem) {
  for (Index i = 0; i < problem.n; i += 7) problem.a(i, i) = 1e20, problem.b(i, 0) = 1e20 * 1e-3;
  return problem;
}

// Two bodies that do not touch. The unknowns of the second come after those of the first.
inline Problem side_by_side(const Problem& first, const Problem& second) {
  const Problem both(first.n + second.n);
  std::fill_n(both.stored.data, both.n * both.n, 0);
  for (const auto& [part, origin] : {std::pair(&first, Index(0)), {&second, first.n}}) {
    copy<double>(part->stored, both.stored.block(origin, origin, part->n, part->n));
    copy<double>(part->b, both.b.row_range(origin, origin + part->n));
  }
  return both;
}

inline std::vector<Index> unknowns_named_in(const std::string& text) {
  std::vector<Index> unknowns;
  std::smatch list;
  if (!std::regex_search(text, list, std::regex("move most are ([0-9, ]+)"))) return unknowns;
  std::istringstream numbers(list[1]);
  for (Index unknown; numbers >> unknown; numbers.ignore()) unknowns.push_back(unknown);
  return unknowns;
}

// max |y − exact| / max |y| over the scaled unknowns, by refinement whose residuals have eleven more bits.
template <Entry E>
double true_error(const ProblemOf<E>& problem, View<const E> x) {
  const RemoteSystem<E> system = problem.factored();
  const Scaling& scaling = system.scaling;
  const Index n = problem.n;
  const Matrix<E> y(n, 1), r(n, 1), error = Matrix<E>::zeros(n, 1);
  for (Index j = 0; j < n; ++j) y(j, 0) = x(j, 0) / power_of_two(scaling.col_exponents[j]);
  for (int step = 0; step < 8; ++step) {
    for (Index i = 0; i < n; ++i) {
      auto residual = widened(problem.b(i, 0));
      for (Index j = 0; j < n; ++j) {
        const auto unknown = widened(y(j, 0)) + widened(error(j, 0));
        residual -= widened(problem.a(i, j) * power_of_two(scaling.col_exponents[j])) * unknown;
      }
      r(i, 0) = E(residual) * power_of_two(scaling.row_exponents[i]);
    }
    const Matrix<E> correction = system.solve(Op::plain, r);
    for (Index j = 0; j < n; ++j) error(j, 0) += correction(j, 0);
  }
  return max_abs<E>(error) / max_abs<E>(y);
}

}  // namespace farsolve::numeric
