#pragma once

#include <functional>
#include <vector>

#include "examples/example.hpp"
#include "examples/noise.hpp"

// Examples whose rows are given by a function, which several threads may call at once.
namespace farsolve::examples {

using Row = std::span<double>;

// Writes the nonzeros of row i of A into a row of zeros.
using RowFormula = std::function<void(Index i, Row row)>;

// The same, and returns entry i of b.
using EquationFormula = std::function<double(Index i, Row row)>;

std::unique_ptr<Example> from_equations(Index n, EquationFormula equation);

// b = A·x, rounded.
std::unique_ptr<Example> with_solution(std::vector<double> x, RowFormula formula);

// The same, for an x between −1 and 1.
std::unique_ptr<Example> with_random_solution(Index n, Noise noise, RowFormula formula);

// b is between −1 and 1, and so almost surely outside the range of a singular A.
std::unique_ptr<Example> with_random_rhs(Index n, Noise noise, RowFormula formula);

// 10^exponent to about 13 digits. std::pow is more accurate, but its last bit depends on the CPU.
double power_of_ten(double exponent);

// n numbers from `first` down to `first`/10^orders, in geometric progression.
std::vector<double> geometric(Index n, double orders, double first = 1);

}  // namespace farsolve::examples
