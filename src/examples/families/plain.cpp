// Well-conditioned matrices, dense or with a pattern of zeros or ties that a solver might trip over.

#include <cmath>

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

std::unique_ptr<Example> random(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) { noise.branch(i).fill(row); });
}

std::unique_ptr<Example> zero_rhs(Index n, Noise noise) {
  return from_equations(n, [=](Index i, Row row) {
    noise.branch(i).fill(row);
    return 0.0;
  });
}

std::unique_ptr<Example> dominant(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    noise.branch(i).fill(row);
    row[i] = std::copysign(n, row[i]) + row[i];
  });
}

std::unique_ptr<Example> zero_diagonal(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    noise.branch(i).fill(row);
    if (n > 1) row[i] = 0;
  });
}

// The diagonal is generic because a small matrix of signs alone is often singular.
std::unique_ptr<Example> signs(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    const Noise entries = noise.branch(i);
    for (Index j = 0; j < n; ++j) row[j] = entries.sign(j);
    row[i] = entries.uniform(i);
  });
}

std::unique_ptr<Example> permutation(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=, column = noise.permutation(n)](Index i, Row row) {
    row[column[i]] = noise.branch(i).sign(0) * noise.branch(i).between(1, 1, 2);
  });
}

// A random triangle's condition grows exponentially, unless its diagonal is heavy.
void fill_triangle(Noise entries, Row row, Index diagonal) {
  entries.fill(row.first(diagonal + 1));
  row[diagonal] += 1 + std::sqrt(double(row.size()));
}

std::unique_ptr<Example> lower_triangular(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) { fill_triangle(noise.branch(i), row, i); });
}

std::unique_ptr<Example> anti_triangular(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) { fill_triangle(noise.branch(i), row, n - 1 - i); });
}

// A chain of springs between two walls.
std::unique_ptr<Example> tridiagonal(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    const double left = noise.between(i, 1, 2);
    const double right = noise.between(i + 1, 1, 2);
    row[i] = left + right;
    if (i > 0) row[i - 1] = -left;
    if (i + 1 < n) row[i + 1] = -right;
  });
}

std::unique_ptr<Example> arrow(Index n, Noise noise) {
  return with_random_rhs(n, noise, [=](Index i, Row row) {
    const Noise entries = noise.branch(i);
    entries.fill(i == 0 ? row : row.first(1));
    row[i] = entries.between(i, 0.25, 0.5);
  });
}

constexpr Family kFamilies[] = {
    {"random", "independent entries, uniform between -1 and 1", Nature::regular, random},
    {"zero-rhs", "a random matrix and b = 0", Nature::regular, zero_rhs},
    {"dominant", "random and diagonally dominant", Nature::regular, dominant},
    {"zero-diagonal", "random, with zeros on the diagonal if n > 1", Nature::regular, zero_diagonal},
    {"signs", "1 or -1 off the diagonal, so that pivots tie", Nature::regular, signs},
    {"permutation", "one nonzero in each row and column", Nature::regular, permutation},
    {"lower-triangular", "random below a heavy diagonal", Nature::regular, lower_triangular},
    {"anti-triangular", "random above a heavy antidiagonal", Nature::regular, anti_triangular},
    {"tridiagonal", "the stiffness matrix of a chain of springs", Nature::regular, tridiagonal},
    {"arrow", "a diagonal with a full first row and column", Nature::regular, arrow},
};

}  // namespace

std::span<const Family> plain_families() { return kFamilies; }

}  // namespace farsolve::examples
