#pragma once

#include <functional>

#include "examples/example.hpp"
#include "numeric/entry.hpp"

// Complex examples whose rows are given by a function, which several threads may call at once.
namespace farsolve::examples {

using numeric::Complex;
using ComplexRow = std::span<Complex>;

// Writes all of row i of A, and returns entry i of b.
using ComplexEquationFormula = std::function<Complex(Index i, ComplexRow row)>;

std::unique_ptr<Example> from_complex_equations(Index n, ComplexEquationFormula equation);

// e^(2πi·turns), to about 15 digits. std::polar is more accurate, but its last bit depends on the CPU.
Complex phasor(double turns);

}  // namespace farsolve::examples
