// The rows of a Model. Each element is integrated by its centre. For those nearby, the static kernel's share
// is then replaced by its integral, and what is left of a harmonic kernel is smooth.
#include <algorithm>

#include "core/vectorize.hpp"
#include "examples/bem/quadrature.hpp"
#include "examples/models/model.hpp"

namespace farsolve::examples::bem {
namespace {

// From this many diameters away, an element's centre is enough.
constexpr double kFarDiameters = 6;
// Elements whose influences are computed together, and entered while they are in the cache.
constexpr Index kBatch = 64;

// One array for each coordinate, so that loops over them vectorize.
struct Batch {
  // Of h (0 to 2) or g (3 to 5).
  struct Term {
    std::int16_t element, coefficient;
    std::int32_t column;
    double weight;
  };

  Index size = 0;
  Index element[kBatch];  // in its region
  double x[kBatch], y[kBatch], z[kBatch], nx[kBatch], ny[kBatch], nz[kBatch], area[kBatch], reach[kBatch];
  std::vector<Term> terms;

  Vec centre(Index k) const { return {x[k], y[k], z[k]}; }
  Vec normal(Index k) const { return {nx[k], ny[k], nz[k]}; }
};

// Some of the columns, or all.
struct Columns {
  Index count;
  std::vector<Index> of;                         // for each unknown; `count` if it is not among them
  std::vector<std::vector<Batch>> batches = {};  // by region, of the elements that add to them

  bool depend_on(const Model::Element& element) const {
    const auto wanted = [&](const Sum& sum) {
      return std::ranges::any_of(sum.terms, [&](const Sum::Term& term) { return of[term.unknown] < count; });
    };
    return count == std::ssize(of) || std::ranges::any_of(element.displacement, wanted) ||
           std::ranges::any_of(element.traction, wanted);
  }
};

std::vector<Batch> batches_of(const Model::Region& region, const Columns& columns) {
  std::vector<Batch> batches;
  for (const Model::Element& element : region.elements) {
    if (!columns.depend_on(element)) continue;
    if (batches.empty() || batches.back().size == kBatch) batches.push_back({});
    Batch& batch = batches.back();
    const Index k = batch.size++;
    batch.element[k] = &element - region.elements.data();
    const Vec centre = element.shape.centroid(), normal = element.shape.normal();
    batch.x[k] = centre.x, batch.y[k] = centre.y, batch.z[k] = centre.z;
    batch.nx[k] = normal.x, batch.ny[k] = normal.y, batch.nz[k] = normal.z;
    batch.area[k] = element.shape.area(), batch.reach[k] = kFarDiameters * element.shape.diameter();
    for (std::int16_t coefficient = 0; coefficient < 6; ++coefficient) {
      const Sum sum =
          coefficient < 3 ? element.displacement[coefficient] : -1 * element.traction[coefficient - 3];
      for (const auto [unknown, weight] : sum.terms)
        batch.terms.push_back({std::int16_t(k), coefficient, std::int32_t(columns.of[unknown]), weight});
      if (sum.constant != 0) batch.terms.push_back({std::int16_t(k), coefficient, -1, sum.constant});
    }
  }
  return batches;
}

Columns columns_of(const Model& model, std::span<const Index> unknowns) {
  Columns columns{std::ssize(unknowns), std::vector<Index>(model.unknowns.size(), std::ssize(unknowns))};
  for (Index j = 0; const Index unknown : unknowns) columns.of[unknown] = j++;
  for (const Model::Region& region : model.regions) columns.batches.push_back(batches_of(region, columns));
  return columns;
}

template <class Number>
struct Coefficients {
  Number of[6][kBatch];

  void set(Index k, const Influence<Number>& a) {
    of[0][k] = a.hx, of[1][k] = a.hy, of[2][k] = a.hz, of[3][k] = a.gx, of[4][k] = a.gy, of[5][k] = a.gz;
  }
  Influence<Number> get(Index k) const {
    return {of[0][k], of[1][k], of[2][k], of[3][k], of[4][k], of[5][k]};
  }
};

template <class Kernel>
FARSOLVE_VECTORIZED void by_centres(const Kernel kernel, Vec source, const Batch& batch,
                                    Coefficients<typename Kernel::Number>* __restrict out) {
  for (Index k = 0; k < kBatch; ++k)
    out->set(k, kernel(batch.centre(k) - source, batch.normal(k), batch.area[k]));
}

template <class Number>
Influence<Number> as(const Influence<double>& a) {
  return {Number{a.hx}, Number{a.hy}, Number{a.hz}, Number{a.gx}, Number{a.gy}, Number{a.gz}};
}

// A term without a column goes to the right-hand side.
template <class Number>
struct Row {
  const Columns& columns;
  Number* entries;
  Number rhs{};

  void add(Index column, Number value) {
    column < 0 ? rhs = rhs - value : entries[column] = entries[column] + value;
  }
};

class Assembly : public Example {
 public:
  Assembly(Model model, Numbering numbering)
      : Example(std::ssize(model.unknowns), model.radians_per_s > 0 ? pb::COMPLEX128 : pb::FLOAT64),
        model_(std::move(model)),
        rows_(std::move(numbering.rows)),
        unknowns_(std::move(numbering.columns)),
        all_(columns_of(model_, unknowns_)) {
    require(std::ssize(model_.equations) == n(), "a model has an equation for each unknown");
  }

  void fill_block(std::span<const Index> rows, std::span<const Index> columns,
                  std::span<double> a) const override {
    dtype() == pb::COMPLEX128 ? fill_block_as<Phasor>(rows, columns, a)
                              : fill_block_as<double>(rows, columns, a);
  }
  bool has_cheap_blocks() const override { return true; }

 private:
  void fill_rows(Index first_row, std::span<double> a, std::span<double> b) const override {
    dtype() == pb::COMPLEX128 ? fill_as<Phasor>(first_row, a, b) : fill_as<double>(first_row, a, b);
  }

  template <class Number>
  void fill_as(Index first_row, std::span<double> a, std::span<double> b) const {
    for (Index i = 0; i < std::ssize(b) / numbers_per_entry(dtype()); ++i) {
      Row<Number> row{all_, reinterpret_cast<Number*>(a.data()) + i * n()};
      compute(model_.equations[rows_[first_row + i]], row);
      reinterpret_cast<Number*>(b.data())[i] = row.rhs;
    }
  }

  template <class Number>
  void fill_block_as(std::span<const Index> rows, std::span<const Index> columns, std::span<double> a) const {
    const Index width = std::ssize(columns) * numbers_per_entry(dtype());
    require(std::ssize(a) == std::ssize(rows) * width, "there is room for the block");
    std::vector<Index> unknowns;
    for (const Index j : columns) unknowns.push_back(unknowns_[j]);
    const Columns some = columns_of(model_, unknowns);
    std::vector<Number> entries(some.count + 1);
    for (Index r = 0; r < std::ssize(rows); ++r) {
      const Model::Equation& equation = model_.equations[rows_[rows[r]]];
      const std::span<double> out = a.subspan(r * width, width);
      // An element's own entries come from all the others.
      if (equation.element &&
          some.depend_on(model_.regions[equation.label.region].elements[*equation.element])) {
        Example::fill_block(rows.subspan(r, 1), columns, out);
        continue;
      }
      Row<Number> row{some, entries.data()};
      compute(equation, row);
      std::copy_n(entries.data(), some.count, reinterpret_cast<Number*>(out.data()));
    }
  }

  template <class Number>
  void compute(const Model::Equation& equation, Row<Number>& row) const {
    std::fill_n(row.entries, row.columns.count, Number{});
    if (equation.element) add_identity(equation.label, *equation.element, row);
    add(Number{1}, equation.sum, row);
  }

  template <class Number>
  void add(Number factor, const Sum& sum, Row<Number>& row) const {
    for (const auto [unknown, weight] : sum.terms) row.add(row.columns.of[unknown], weight * factor);
    row.add(-1, sum.constant * factor);
  }

  template <class Number>
  void add(const Influence<Number>& a, const Model::Element& element, Row<Number>& row) const {
    const Number h[] = {a.hx, a.hy, a.hz}, g[] = {a.gx, a.gy, a.gz};
    for (int axis = 0; axis < 3; ++axis)
      add(h[axis], element.displacement[axis], row), add(-1 * g[axis], element.traction[axis], row);
  }

  // Enters the region's elements, but for those from `first` to before `end`. Returns their sum.
  template <class Number>
  Influence<Number> add_others(const auto& kernel, const auto& singular, Index region, Vec source,
                               Index first, Index end, Row<Number>& row) const {
    Influence<Number> sum{};
    Coefficients<Number> coefficients;
    for (const Batch& batch : row.columns.batches[region]) {
      by_centres(kernel, source, batch, &coefficients);
      for (Index k = 0; k < batch.size; ++k) {
        const Index e = batch.element[k];
        const Vec r = batch.centre(k) - source, normal = batch.normal(k);
        if (first <= e && e < end) {
          coefficients.set(k, {});
        } else if (dot(r, r) < batch.reach[k] * batch.reach[k]) {
          const auto at = [&](Vec to, double weight) { return singular(to, normal, weight); };
          const auto whole = integrate_near(source, model_.regions[region].elements[e].shape, at);
          coefficients.set(k, coefficients.get(k) + as<Number>(whole + -1 * at(r, batch.area[k])));
        }
        sum = sum + coefficients.get(k);
      }
      for (const Batch::Term& term : batch.terms)
        row.add(term.column, term.weight * coefficients.of[term.coefficient][term.element]);
    }
    return sum;
  }

  // On a crack, both faces lie under the source, with opposite normals.
  template <class Number>
  void add_identity(const Model::Label& label, Index e, Row<Number>& row) const {
    const Model::Region& region = model_.regions[label.region];
    const Model::Element& own = region.elements[e];
    const Vec force = kAxes[label.component], source = own.shape.centroid(), normal = own.shape.normal();
    if constexpr (std::floating_point<Number>) {
      if (own.identity == Identity::second_face) return add_traction_identity(label.region, e, force, row);
    }
    const StaticKernel kelvin(region.solid, force);
    const auto at = [&](Vec r, double weight) { return kelvin(r, normal, weight); };
    const Index faces = own.identity == Identity::first_face ? 2 : 1;
    // The principal value of the strongly singular integral is left out: it vanishes on a parallelogram.
    Influence<double> singular = integrate_by_edges(source, own.shape, at);
    singular.hx = force.x / 2, singular.hy = force.y / 2, singular.hz = force.z / 2;
    if constexpr (std::floating_point<Number>) {
      const Influence<double> others = add_others(kelvin, kelvin, label.region, source, e, e + faces, row);
      if (region.bounded && faces == 1)  // a rigid translation needs no traction
        singular.hx = -others.hx, singular.hy = -others.hy, singular.hz = -others.hz;
      for (Index face = e; face < e + faces; ++face) add(singular, region.elements[face], row);
    } else {
      const HarmonicKernel waves(region.solid, force, model_.radians_per_s);
      add_others(waves, kelvin, label.region, source, e, e + 1, row);
      const auto rest = [&](Vec r, double weight) {
        return waves(r, normal, weight) + as<Phasor>(-1 * at(r, weight));
      };
      add(as<Phasor>(singular) + integrate_by(kGauss2, source, own.shape, rest), own, row);
    }
  }

  // The dual method's equation for a crack's second face: (t − t')/2 + ∫S·u = ∫D·t, where t' is the first's.
  void add_traction_identity(Index number, Index e, Vec force, Row<double>& row) const {
    const Model::Region& region = model_.regions[number];
    const Quad& shape = region.elements[e].shape;
    const Vec source = shape.centroid(), normal = shape.normal();
    const TractionKernel kernel(region.solid, force, normal);
    add_others(kernel, kernel, number, source, e - 1, e + 1, row);
    Influence<double> own =
        integrate_by_edges(source, shape, [&](Vec r, double weight) { return kernel(r, normal, -weight); });
    own.gx = -force.x / 2, own.gy = -force.y / 2, own.gz = -force.z / 2;
    add(own, region.elements[e], row), add(-1 * own, region.elements[e - 1], row);
  }

  const Model model_;
  const std::vector<Index> rows_, unknowns_;
  const Columns all_;
};

}  // namespace

std::unique_ptr<Example> assemble(Model model, Numbering numbering) {
  return std::make_unique<Assembly>(std::move(model), std::move(numbering));
}

}  // namespace farsolve::examples::bem
