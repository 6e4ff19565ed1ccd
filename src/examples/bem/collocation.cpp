#include "examples/bem/collocation.hpp"

#include <algorithm>
#include <numeric>

#include "examples/formula.hpp"

namespace farsolve::examples::bem {
namespace {

// From this many diameters away, an element is integrated by its centre alone.
constexpr double kFarDiameters = 6;

void put(const Tensor& block, Index first_column, std::array<double*, 3> rows) {
  const auto put_row = [&](Vec values, double* row) {
    row[first_column] = values.x;
    row[first_column + 1] = values.y;
    row[first_column + 2] = values.z;
  };
  put_row(block.x, rows[0]);
  put_row(block.y, rows[1]);
  put_row(block.z, rows[2]);
}

// Enters H·u = G·t for one element: the unknown's block goes into the rows, the given term into `rhs`.
[[gnu::always_inline]] inline void enter(const Element& element, const Tensor& g, const Tensor& h,
                                         Index first_column, std::array<double*, 3> rows, Vec& rhs) {
  if (element.supported) {
    put(-1 * g, first_column, rows);
    rhs = rhs - h * element.given;
  } else {
    put(h, first_column, rows);
    rhs += g * element.given;
  }
}

}  // namespace

Collocation::Collocation(const Structure& structure, Index n)
    : Example(n), kelvin_(structure.material), mesh_(make_mesh(structure, n / 3)), gauge_(structure.gauge) {}

void Collocation::fill_rows(Index first_row, std::span<double> a, std::span<double> b) const {
  const auto wanted = [&](Index row) { return row >= 0 && row < std::ssize(b); };
  std::vector<double> discarded(n());
  for (Index point = first_row / 3; 3 * point < first_row + std::ssize(b); ++point) {
    const Index top = 3 * point - first_row;
    ThreeRows rows;
    for (int k = 0; k < 3; ++k) rows[k] = wanted(top + k) ? &a[(top + k) * n()] : discarded.data();
    const Vec rhs = collocate(point, rows);
    for (int k = 0; k < 3; ++k) {
      if (wanted(top + k)) b[top + k] = rhs[k];
    }
  }
}

// Writes the three equations of an element's centre, or of the gauge, and returns their right-hand side.
Vec Collocation::collocate(Index point, ThreeRows rows) const {
  const Index count = std::ssize(mesh_.elements);
  const bool at_gauge = point == count;
  const Vec source = at_gauge ? gauge_ : mesh_.elements[point].centre;

  Vec rhs;
  Tensor sum_of_h;
  for (Index e = 0; e < count; ++e) {
    if (e == point) continue;
    const Element& element = mesh_.elements[e];
    const Vec r = element.centre - source;
    const auto [g, h] = norm(r) < kFarDiameters * element.diameter
                            ? kelvin_.integrate(source, mesh_.shapes[e])
                            : Kelvin::Integrals{kelvin_.displacement(r, element.area),
                                                kelvin_.traction(r, element.normal, element.area)};
    enter(element, g, h, 3 * e, rows, rhs);
    sum_of_h += h;
  }

  // A rigid translation needs no traction. That gives c and the strongly singular integral of T together.
  const Tensor own_h = -1 * sum_of_h;
  if (!at_gauge) {
    enter(mesh_.elements[point], kelvin_.integrate_around(source, mesh_.shapes[point]), own_h, 3 * point,
          rows, rhs);
  }
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j < n() % 3; ++j) rows[i][3 * count + j] = at_gauge ? own_h[i][j] : 0;
  }
  return rhs;
}

std::unique_ptr<Example> discretise(const Structure& structure, Index n) {
  const Index coarsest_n = 3 * std::ssize(structure.faces);
  if (n >= coarsest_n) return std::make_unique<Collocation>(structure, n);

  std::vector<double> a(n * coarsest_n), b(n);
  Collocation(structure, coarsest_n).fill(0, a, b);
  const bool floats = std::ranges::none_of(structure.faces, &Face::supported);
  return from_equations(n, [=](Index i, Row row) {
    std::copy_n(&a[i * coarsest_n], n, row.begin());
    // A translation must stay a null vector although columns were dropped.
    if (floats) {
      row[i] = 0;
      row[i] = -std::accumulate(row.begin(), row.end(), 0.0);
    }
    return b[i];
  });
}

}  // namespace farsolve::examples::bem
