#include "examples/complex_formula.hpp"

#include <numbers>

namespace farsolve::examples {
namespace {

class ComplexEquations : public Example {
 public:
  ComplexEquations(Index n, ComplexEquationFormula equation)
      : Example(n, pb::COMPLEX128), equation_(std::move(equation)) {}

 private:
  void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const override {
    auto* const rows = reinterpret_cast<Complex*>(a.data());
    auto* const loads = reinterpret_cast<Complex*>(b.data());
    for (Index i = 0; i < std::ssize(b) / 2; ++i)
      loads[i] = equation_(first_row + i, ComplexRow(rows + i * n(), n()));
  }

  ComplexEquationFormula equation_;
};

}  // namespace

std::unique_ptr<Example> from_complex_equations(Index n, ComplexEquationFormula equation) {
  return std::make_unique<ComplexEquations>(n, std::move(equation));
}

// Taylor's series for a quarter of the angle, which is then at most π/4, and two squarings.
Complex phasor(double turns) {
  constexpr double kRounder = 0x1.8p52;  // a sum with it has no fraction
  const double angle = (turns - ((turns + kRounder) - kRounder)) * (std::numbers::pi / 2),
               square = angle * angle;
  double cosine = 1, sine = 1;
#pragma GCC unroll 8
  for (int k = 16; k > 0; k -= 2) {
    cosine = 1 - cosine * (square * (1.0 / (k * (k - 1))));
    sine = 1 - sine * (square * (1.0 / (k * (k + 1))));
  }
  const Complex quarter(cosine, sine * angle), half = quarter * quarter;
  return half * half;
}

}  // namespace farsolve::examples
