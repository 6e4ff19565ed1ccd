// Well-conditioned matrices on which elimination's entries grow exponentially.

#include <algorithm>
#include <cmath>
#include <numbers>

#include "examples/families/families.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples {
namespace {

// Not −1: every pivot would tie, and a solver could escape by the way it breaks ties.
constexpr double kBelowDiagonal = -0.99;

// Partial pivoting exchanges no rows, and each step nearly doubles the last column.
std::unique_ptr<Example> wilkinson(Index n, Noise noise) {
  return with_random_solution(n, noise, [=](Index i, Row row) {
    std::fill_n(row.begin(), i, kBelowDiagonal);
    row[n - 1] = noise.between(i, 0.5, 1);
    row[i] = 1;  // in the last row too, or equilibration would double that row and make it the first pivot
  });
}

// Foster (1994): the Volterra equation x(s) − k·∫₀ˢ x − x(L)/c = g(s), by the trapezium rule with step h.
std::unique_ptr<Example> foster(Index n, Noise noise) {
  const double kh = noise.between(0, 0.6, 0.66);  // above 2/3, rows would be exchanged
  const double c = noise.between(1, 5, 7);
  return with_random_solution(n, noise, [=](Index i, Row row) {
    for (Index step = 0; step < i; ++step) {
      row[step] -= kh / 2;
      row[step + 1] -= kh / 2;
    }
    row[i] += 1;
    row[n - 1] -= 1 / c;
  });
}

// Wright (1993): multiple shooting with step h for y′ = [−1/6 1; 1 −1/6]·y, given y(0) + β·y(L).
// If n is odd, one more unknown is the mean of y₁.
std::unique_ptr<Example> wright(Index n, Noise noise) {
  const double h = noise.between(0, 0.25, 0.3);
  const double beta = noise.between(1, 0.8, 1);
  const double rising = power_of_ten(h * 5 / 6 / std::numbers::ln10);
  const double falling = power_of_ten(-h * 7 / 6 / std::numbers::ln10);
  const Index points = n / 2;
  return with_random_solution(n, noise, [=](Index i, Row row) {
    row[i] = 1;
    if (i == 2 * points) {
      for (Index point = 0; point < points; ++point) row[2 * point] = -1.0 / points;
    } else if (i < 2) {
      row[2 * (points - 1) + i] += beta;
    } else {
      row[i - 2] = -(rising + falling) / 2;
      row[(i ^ 1) - 2] = -(rising - falling) / 2;
    }
  });
}

// Harmless under partial pivoting and in narrow panels. It grows by 2⁶⁰ in a tournament of 96 to n/8 columns
// between three or more slices, each of a thousand rows or more.
//
//   [ W 0 R ]   W repeats the rows of a Wilkinson matrix whose last column is 2⁻⁶⁰. R is random.
//   [  D  0 ]   D is a permuted diagonal, and holds the right pivots. Its rows are spread among the others.
//
// A slice that has only some of D's rows eliminates with W's, which inflates W's last column until it beats
// D's entry there. The merges then gather D's other rows, the inflation is gone, and the pivot is 2⁻⁶⁰.
// The zero columns, and its place at the bottom, keep the beaten row from being proposed for a later column.
std::unique_ptr<Example> tournament_trap(Index n, Noise noise) {
  const Index width = std::min<Index>(96, ceil_div(n, 2));
  const Index diagonal_rows = std::max(width, std::min<Index>(n / 8, 1024));
  const Index spacing = n / diagonal_rows;
  std::vector<Index> columns = noise.branch(n).permutation(diagonal_rows);
  std::swap(columns.front(), *std::ranges::find(columns, width - 1));
  return with_random_solution(n, noise, [=](Index i, Row row) {
    const Index rows_below = n - 1 - i;
    const Index diagonal_rows_below = std::min(ceil_div(rows_below, spacing), diagonal_rows);
    if (rows_below % spacing == 0 && diagonal_rows_below < diagonal_rows) {
      row[columns[diagonal_rows_below]] = noise.between(i, 1.25, 1.75);
      return;
    }
    const Index k = (rows_below - diagonal_rows_below) % width;
    std::fill_n(row.begin(), k, kBelowDiagonal);
    row[k] = 1;
    row[width - 1] = 0x1p-60;
    noise.branch(i).fill(row.subspan(diagonal_rows));
    row[n - 1] = 1;  // or equilibration would double W's last row and make it the first pivot
  });
}

constexpr Family kFamilies[] = {
    {"wilkinson", "growth near 2^n under partial pivoting", Nature::regular, wilkinson},
    {"foster", "a Volterra equation, with exponential growth under partial pivoting", Nature::regular,
     foster},
    {"wright", "multiple shooting, with exponential growth under partial pivoting", Nature::regular, wright},
    {"tournament-trap", "growth of 1e18 in wide tournaments but none in narrow ones, from n = 4,000",
     Nature::regular, tournament_trap},
};

}  // namespace

std::span<const Family> growth_families() { return kFamilies; }

}  // namespace farsolve::examples
