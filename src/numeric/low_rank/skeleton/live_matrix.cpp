#include "numeric/low_rank/skeleton/live_matrix.hpp"

#include "numeric/low_rank/compression/pivoted_cholesky.hpp"

namespace farsolve::numeric::low_rank::skeleton {
namespace {

constexpr Index kOversampling = 32, kSmoothFields = 48, kProbes = 32;

// Ωᴴ·(I − Q·Qᴴ), where Q spans the largest directions of the sketch.
template <Scalar T, Entry E = EntryOf<T>>
Matrix<T> probes_beside(const Matrix<T>& sketch, double tolerance, Random& random) {
  const Matrix<E> y = converted<E>(sampled<T>(sketch, std::min(kSmoothFields, sketch.rows / 4 + 1), random));
  PivotedCholesky<E> gram(product<E>(adjoint<E>(y), y));
  gram.template resolve<T>(y, tolerance * tolerance);
  while (gram.largest() > tolerance * tolerance) gram.step();
  const Matrix<T> q = converted<T>(gram.basis_of(y)), probes(kProbes, sketch.rows);
  for (T& entry : probes.buffer().template as<T>()) entry = random() & 1024 ? 1.f : -1.f;
  multiply<T>(probes, Accumulation::subtract, product<T>(probes, q), adjoint<T>(q));
  return probes;
}

}  // namespace

template <Scalar T>
Surroundings<T> survey(const Level& level, Index group, std::span<const Tile<T>> row,
                       std::span<const Tile<T>> column) {
  validate(std::ssize(row) == level.groups() && std::ssize(column) == level.groups(),
           "a task has a tile for each block");
  const Index m = level.width(group);
  Surroundings<T> found{.group = group, .distant = Matrix<T>::zeros(m, m + kOversampling)};
  Random random(1 + group);
  Sketch<T> sketch(found.distant, random);
  for (Index h = 0; h < level.groups(); ++h) {
    validate(row[h].rows() == m && row[h].cols() == level.width(h) &&
                 (h == group || (column[h].rows() == level.width(h) && column[h].cols() == m)),
             "a task's tiles fit the level");
    if (h == group) {
      found.diagonal = expand(row[h]);
    } else if (std::ranges::binary_search(level.neighbours[group], h)) {
      found.in_row.push_back(row[h]);
      found.in_column.push_back(transposed(column[h]));
    } else {
      sketch.add(Term<T>::whole(row[h], h));
      sketch.add(Term<T>::whole(transposed(column[h]), h));
    }
  }
  found.share = accuracy_beside<T>(found.diagonal, 1, {}).least_norm;
  found.probes = probes_beside<T>(found.distant, level.options.tolerance, random);
  return found;
}

template <Scalar T>
LiveMatrix<T>::LiveMatrix(const Level& level, const Surroundings<T>& surroundings,
                          std::span<const Piece> pieces)
    : surroundings_(surroundings), diagonal_(Matrix<T>::copy_of(surroundings.diagonal)) {
  const Index group = surroundings.group;
  for (Index k = 0; const Index h : level.neighbours[group]) {
    in_row_.push_back(Term<T>::whole(surroundings.in_row[k], h));
    in_column_.push_back(Term<T>::whole(surroundings.in_column[k++], h));
    weights_[h].assign(level.width(h), level.precedes(h, group) ? 0 : 1);
  }
  for (const Piece& piece : pieces) {
    const Survivors& survivors = piece.survivors();
    for (Index i = 0; i < survivors.size(); ++i)
      weights_[piece.from()][survivors.rows[i]] = survivors.weights[i];
    for (Index i = 0; i < std::ssize(piece.parts()); ++i) {
      const Part& part = piece.parts()[i];
      const Term<T> term{piece.row_tile<T>(i), part.group, piece.rows(), part.rows};
      if (part.group == group) {
        term.add_to(diagonal_, first_indices(diagonal_.rows), first_indices(diagonal_.rows));
      } else {
        in_row_.push_back(term);
        in_column_.push_back({transposed(piece.column_tile<T>(i)), part.group, piece.rows(), part.rows});
      }
    }
  }
}

template <Scalar T>
std::vector<Part> LiveMatrix<T>::choose_halo(Index count) const {
  Weights roughness;
  for (const auto& [h, weights] : weights_) roughness[h].resize(weights.size());
  for (const auto* terms : {&in_row_, &in_column_}) {
    for (const Term<T>& term : *terms) {
      if (!roughness.contains(term.group)) continue;
      Matrix<T> seen = gather_columns<T>(surroundings_.probes, term.rows);
      if (!term.tile.is_dense()) seen = product<T>(seen, *term.tile.left);
      const std::vector<float> squares =
          squares_of_rows<T>(transpose_of<T>(product<T>(seen, term.tile.right)));
      std::vector<float>& sums = roughness[term.group];
      for (Index j = 0; j < std::ssize(squares); ++j) sums[term.columns[j]] += squares[j];
    }
  }

  std::vector<std::tuple<float, Index, Index>> candidates;  // −roughness, group, row
  for (const auto& [h, weights] : weights_) {
    const std::vector<float>& sums = roughness[h];
    for (Index i = 0; i < std::ssize(weights); ++i) {
      if (const float weighted = sums[i] * weights[i] * weights[i]; weighted > 0)
        candidates.emplace_back(-weighted, h, i);
    }
  }
  if (count < std::ssize(candidates)) {
    std::ranges::nth_element(candidates, candidates.begin() + count);
    candidates.resize(count);
  }
  std::map<Index, std::vector<Index>> chosen;
  for (const auto& [score, h, row] : candidates) chosen[h].push_back(row);
  std::vector<Part> halo;
  for (auto& [h, rows] : chosen) std::ranges::sort(rows), halo.push_back({h, std::move(rows)});
  return halo;
}

// The rows that span each term span their sum.
template <Scalar T>
Matrix<T> LiveMatrix<T>::far_field(std::span<const Part> halo, Random& random) const {
  Weights weights = weights_;
  for (const Part& part : halo) {
    for (const Index row : part.rows) weights[part.group][row] = 0;
  }
  const auto values = Matrix<T>::copy_of(surroundings_.distant);
  Sketch<T> sketch(values, random);
  for (const auto* terms : {&in_row_, &in_column_}) {
    for (const Term<T>& term : *terms) sketch.add(term, weights[term.group]);
  }
  return values;
}

#define INSTANTIATE(T)          \
  template class LiveMatrix<T>; \
  template Surroundings<T> survey<T>(const Level&, Index, std::span<const Tile<T>>, std::span<const Tile<T>>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank::skeleton
