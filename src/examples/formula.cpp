#include "examples/formula.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

namespace farsolve::examples {
namespace {

class Equations : public Example {
 public:
  Equations(Index n, EquationFormula equation) : Example(n), equation_(std::move(equation)) {}

 private:
  void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const override {
    for (Index i = 0; i < std::ssize(b); ++i) {
      const Row row = a.subspan(i * n(), n());
      std::ranges::fill(row, 0.0);
      b[i] = equation_(first_row + i, row);
    }
  }

  EquationFormula equation_;
};

// Formulas branch their noise by row, so this branch is theirs to leave alone.
constexpr Index kVectorBranch = -1;

}  // namespace

std::unique_ptr<Example> from_equations(Index n, EquationFormula equation) {
  return std::make_unique<Equations>(n, std::move(equation));
}

std::unique_ptr<Example> with_solution(std::vector<double> x, RowFormula formula) {
  const Index n = std::ssize(x);
  return from_equations(n, [x = std::move(x), formula = std::move(formula)](Index i, Row row) {
    formula(i, row);
    return std::inner_product(row.begin(), row.end(), x.begin(), 0.0);
  });
}

std::unique_ptr<Example> with_random_solution(Index n, Noise noise, RowFormula formula) {
  return with_solution(noise.branch(kVectorBranch).vector(n), std::move(formula));
}

std::unique_ptr<Example> with_random_rhs(Index n, Noise noise, RowFormula formula) {
  return from_equations(n, [b = noise.branch(kVectorBranch), formula = std::move(formula)](Index i, Row row) {
    formula(i, row);
    return b.uniform(i);
  });
}

double power_of_ten(double exponent) {
  // 10^exponent = 2^whole · e^rest, with |rest| < 0.35.
  const double binary = exponent * (std::numbers::ln10 / std::numbers::ln2);
  const double whole = std::round(binary);
  const double rest = (binary - whole) * std::numbers::ln2;
  double series = 1;
  for (int k = 13; k > 0; --k) series = 1 + series * rest / k;
  return std::ldexp(series, int(whole));
}

std::vector<double> geometric(Index n, double orders, double first) {
  std::vector<double> terms(n, first);
  for (Index k = 1; k < n; ++k) terms[k] *= power_of_ten(-orders * k / (n - 1));
  return terms;
}

}  // namespace farsolve::examples
