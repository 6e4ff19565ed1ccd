#pragma once

#include <vector>

#include "examples/noise.hpp"

// LAPACK's test matrix generators. They make a whole n×n matrix at once, returned here column after column.
namespace farsolve::examples::tmglib {

inline constexpr Index kMaxN = 4096;

enum class Shape { general, triangular, positive_definite, indefinite };

// dlatms: a random matrix with these singular values.
std::vector<double> with_singular_values(std::vector<double> values, Shape shape, Noise noise);

// dlatmr: diag(grades)·R·diag(grades), where R is random and about `zero_fraction` of it is zero.
std::vector<double> graded(std::vector<double> grades, double zero_fraction, Noise noise);

}  // namespace farsolve::examples::tmglib
