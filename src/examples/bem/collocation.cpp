#include "examples/bem/collocation.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>

#include "core/vectorize.hpp"
#include "examples/formula.hpp"

namespace farsolve::examples::bem {
namespace {

using Kind = FarField::Kind;

// sum += triples[k], in their order, for k from `from` to before `to`.
FARSOLVE_VECTORIZED void add_in_order(const FarField::Triples& triples, Index from, Index to, Vec& sum) {
  using Four [[gnu::vector_size(32)]] = double;
  Four all = {sum.x, sum.y, sum.z, 0}, next;
#pragma GCC unroll 8
  for (Index k = from; k < to; ++k) std::memcpy(&next, &triples.at[3 * k], sizeof next), all += next;
  sum = {all[0], all[1], all[2]};
}

// One of a point's three equations, as it is written.
struct Equation {
  void enter(Index element, Vec block, double given) {
    row[3 * element] = block.x, row[3 * element + 1] = block.y, row[3 * element + 2] = block.z;
    rhs += given;
  }

  // Of the elements `first + k`, for k from `from` to before `to`. The sums are taken in their order.
  void enter(const FarField::Row& far, Kind kind, Index first, Index from, Index to) {
    if (from >= to) return;
    std::copy_n(&far.block.at[3 * from], 3 * (to - from), row + 3 * (first + from));
    add_in_order(kind.has_supports ? far.h : far.block, from, to, sum_of_h);
    if (kind.has_loads) rhs = std::accumulate(far.given.data() + from, far.given.data() + to, rhs);
  }

  double* row = nullptr;
  double rhs = 0;
  Vec sum_of_h = {};
};

}  // namespace

Collocation::Collocation(const Structure& structure, Index n)
    : Example(n),
      kelvin_(structure.material),
      mesh_(make_mesh(structure, n / 3)),
      gauge_(structure.gauge),
      far_field_(kelvin_, mesh_.elements) {}

void Collocation::fill_rows(Index first_row, std::span<double> a, std::span<double> b) const {
  const auto wanted = [&](Index row) { return row >= 0 && row < std::ssize(b); };
  for (Index point = first_row / 3; 3 * point < first_row + std::ssize(b); ++point) {
    const Index top = 3 * point - first_row;
    ThreeRows rows;
    for (int k = 0; k < 3; ++k) rows[k] = wanted(top + k) ? &a[(top + k) * n()] : nullptr;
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
      if (k == 0) far_field.compute(source, w / FarField::kRun, int(component), far);
      entries[w] = !far.has_near || far.is_near[k] == 0
                       ? far.rows[component].block[k]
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

  std::array<Equation, 3> equations = {{{rows[0]}, {rows[1]}, {rows[2]}}};
  const bool is_one = std::ranges::count(rows, nullptr) == 2;
  const int axis = !is_one ? FarField::kAllAxes : rows[0] ? 0 : rows[1] ? 1 : 2;
  const auto for_each_row = [&](const auto& write) {
    for (int i = 0; i < 3; ++i) {
      if (rows[i]) write(i, equations[i]);
    }
  };
  const auto influence_of = [&](Index e, const Kelvin::Integrals& integrals) {
    return Influence::of(integrals, mesh_.elements[e].supported, mesh_.elements[e].given);
  };
  FarField::Influences far;
  for (Index first = 0; first < count; first += FarField::kRun) {
    const Index size = std::min(FarField::kRun, count - first);
    const Index own = point >= first ? std::min(point - first, size) : size;
    far_field_.compute(source, first / FarField::kRun, axis, far);
    for (Index k = 0; far.has_near && k < size; ++k) {
      if (far.is_near[k] == 0 || k == own) continue;
      const Influence near = influence_of(first + k, kelvin_.integrate(source, mesh_.shapes[first + k]));
      for_each_row([&](int i, Equation&) { far.rows[i].set(k, near, i, far.kind); });
    }
    for_each_row([&](int i, Equation& equation) {
      equation.enter(far.rows[i], far.kind, first, 0, own);
      equation.enter(far.rows[i], far.kind, first, own + 1, size);
    });
  }

  // A rigid translation needs no traction. That gives c and the strongly singular integral of T together.
  const Tensor own_h = -1 * Tensor{equations[0].sum_of_h, equations[1].sum_of_h, equations[2].sum_of_h};
  if (!at_gauge) {
    const Influence own = influence_of(point, {kelvin_.integrate_around(source, mesh_.shapes[point]), own_h});
    for_each_row([&](int i, Equation& equation) { equation.enter(point, own.block[i], own.given[i]); });
  }
  for_each_row([&](int i, Equation& equation) {
    for (int j = 0; j < n() % 3; ++j) equation.row[3 * count + j] = at_gauge ? own_h[i][j] : 0;
  });
  return {equations[0].rhs, equations[1].rhs, equations[2].rhs};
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
