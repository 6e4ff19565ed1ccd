#include "examples/bem/collocation.hpp"

#include <algorithm>
#include <numeric>

#include "examples/formula.hpp"

namespace farsolve::examples::bem {
namespace {

[[gnu::always_inline]] inline void put(const Tensor& block, Index first_column, std::array<double*, 3> rows) {
  const auto put_row = [&](Vec values, double* row) {
    row[first_column] = values.x;
    row[first_column + 1] = values.y;
    row[first_column + 2] = values.z;
  };
  put_row(block.x, rows[0]);
  put_row(block.y, rows[1]);
  put_row(block.z, rows[2]);
}

}  // namespace

Collocation::Collocation(const Structure& structure, Index n)
    : Example(n),
      kelvin_(structure.material),
      mesh_(make_mesh(structure, n / 3)),
      gauge_(structure.gauge),
      far_field_(kelvin_, mesh_.elements) {}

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

void Collocation::fill_block(std::span<const Index> rows, std::span<const Index> columns,
                             std::span<double> a) const {
  require(a.size() == rows.size() * columns.size(), "there is room for the block");
  const Index count = std::ssize(mesh_.elements), width = std::ssize(columns);
  std::vector<Index> wanted, place_of(count + 1, -1);
  std::vector<Element> elements;
  for (const Index j : columns) {
    if (j / 3 == count || place_of[j / 3] >= 0) continue;
    place_of[j / 3] = std::ssize(wanted);
    wanted.push_back(j / 3), elements.push_back(mesh_.elements[j / 3]);
  }
  const FarField far_field(kelvin_, elements);
  FarField::Influences far;
  std::vector<Vec> entries(wanted.size());
  for (Index r = 0; r < std::ssize(rows); ++r) {
    const Index point = rows[r] / 3, component = rows[r] % 3;
    if (point == count || place_of[point] >= 0) {  // its own entries come from all the others
      Example::fill_block(rows.subspan(r, 1), columns, a.subspan(r * width, width));
      continue;
    }
    const Vec source = mesh_.elements[point].centre;
    for (Index w = 0; w < std::ssize(wanted); ++w) {
      const Index k = w % FarField::kRun;
      if (k == 0) far_field.compute(source, w / FarField::kRun, far);
      entries[w] = far.is_near[k] == 0 ? far.block[k][component]
                                       : Influence::of(kelvin_.integrate(source, mesh_.shapes[wanted[w]]),
                                                       elements[w].supported, elements[w].given)
                                             .block[component];
    }
    for (Index c = 0; const Index j : columns)
      a[r * width + c++] = j / 3 == count ? 0 : entries[place_of[j / 3]][j % 3];
  }
}

// Writes the three equations of an element's centre, or of the gauge, and returns their right-hand side.
Vec Collocation::collocate(Index point, ThreeRows rows) const {
  const Index count = std::ssize(mesh_.elements);
  const bool at_gauge = point == count;
  const Vec source = at_gauge ? gauge_ : mesh_.elements[point].centre;

  Vec rhs;
  Tensor sum_of_h;
  const auto enter = [&](Index e, const Influence& influence) {
    put(influence.block, 3 * e, rows), rhs += influence.given;
  };
  const auto influence_of = [&](Index e, const Kelvin::Integrals& integrals) {
    return Influence::of(integrals, mesh_.elements[e].supported, mesh_.elements[e].given);
  };
  FarField::Influences far;
  for (Index e = 0; e < count; ++e) {
    const Index k = e % FarField::kRun;
    if (k == 0) far_field_.compute(source, e / FarField::kRun, far);
    if (e == point) continue;
    if (far.is_near[k] != 0) [[unlikely]] {
      const Influence near = influence_of(e, kelvin_.integrate(source, mesh_.shapes[e]));
      far.block.set(k, near.block), far.given.set(k, near.given), far.h.set(k, near.h);
    }
    enter(e, {far.block[k], far.given[k]});
    sum_of_h += far.h[k];
  }

  // A rigid translation needs no traction. That gives c and the strongly singular integral of T together.
  const Tensor own_h = -1 * sum_of_h;
  if (!at_gauge)
    enter(point, influence_of(point, {kelvin_.integrate_around(source, mesh_.shapes[point]), own_h}));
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
