// An adaptive randomised range finder, and then an interpolative decomposition of the projected tile: Halko,
// Martinsson and Tropp, "Finding structure with randomness", SIAM Review 53 (2011), sections 4.4 and 5.2.
#include "numeric/low_rank/compression/compression.hpp"

#include <random>

#include "numeric/low_rank/compression/pivoted_cholesky.hpp"

namespace farsolve::numeric::low_rank {
namespace {

constexpr Index kFewestSamples = 16, kMostSamples = 64;  // in one round
// So many samples of a round must be left over to vouch for the others.
constexpr Index kOversampling = 4;
// The least norm falls once a diagonal tile's inverse is larger than this, but by no more than that.
constexpr double kHarmlessInverse = 50, kLowestShare = 0.01;
// The errors of more tiles in a row than this may together be no larger than those of so many (journal/0470).
constexpr double kFewBlocks = 64;
// Of the entries of a dense tile. Nearer to 1, the ranks would cost more arithmetic than they save.
constexpr double kWorthCompressing = 0.75;
// Of the error allowed: what the range finder may miss, and the size of a sample that adds nothing.
constexpr double kRangeShare = 0.7, kNegligibleShare = 0.1;

// Entries of variance 1, the same on every machine.
template <Scalar T>
const Matrix<T>& test_matrix() {
  static const Matrix<T> omega = [] {
    std::mt19937_64 random(1);
    const Matrix<T> entries(kWidestTile, kWidestTile / 2 + kMostSamples);
    for (T& entry : entries.buffer().template as<T>())
      entry = float(std::sqrt(3.0) * 0x1p-63 * double(std::int64_t(random())));
    return entries;
  }();
  return omega;
}

// An orthonormal basis Q, and Qᴴ.
template <Scalar T>
struct Basis {
  Matrix<T> q, q_adjoint;

  Index size() const { return q.cols; }

  // Y −= Q·QᴴY
  void project_out(View<T> y) const {
    if (size() > 0) multiply<T>(y, Accumulation::subtract, q, product<T>(q_adjoint, y));
  }

  void append(const Matrix<T>& more) {
    if (size() == 0) return void(*this = {more, adjoint<T>(more)});
    const Basis wider{{q.rows, size() + more.cols}, {size() + more.cols, q.rows}};
    copy<T>(q, wider.q.col_range(0, size()));
    copy<T>(more, wider.q.col_range(size(), wider.size()));
    copy<T>(q_adjoint, wider.q_adjoint.row_range(0, size()));
    copy<T>(adjoint<T>(more), wider.q_adjoint.row_range(size(), wider.size()));
    *this = wider;
  }
};

template <Scalar T>
struct Range {
  Basis<T> basis;
  double allowed = 0;  // the square of the error that the tile may have
};

// Q such that ‖A − Q·QᴴA‖ is within the tolerance, unless that takes more than `most` columns. For a random
// ω, the mean of ‖B·ω‖² is ‖B‖² in the Frobenius norm: so the samples also measure A, and what Q misses.
template <Scalar T, Entry E = EntryOf<T>>
std::optional<Range<T>> find_range(const Tile<T>& a, Accuracy accuracy, Index most) {
  Range<T> range{{{a.rows(), 0}, {0, a.rows()}}};
  for (Index used = 0; used <= most;) {
    const Index samples =
        std::clamp(used / 2 / kFewestSamples * kFewestSamples, kFewestSamples, kMostSamples);
    const Matrix<T> partial = product<T>(a.right, test_matrix<T>().block(0, used, a.cols(), samples));
    const Matrix<T> y = a.is_dense() ? partial : product<T>(*a.left, partial);  // Y = A·Ω
    range.basis.project_out(y);
    const Matrix<E> exact = converted<E>(y);
    PivotedCholesky<E> gram(product<E>(adjoint<E>(exact), exact));
    if (!std::isfinite(gram.residual())) return std::nullopt;
    if (used == 0)
      range.allowed = std::norm(accuracy.allowed_error(std::sqrt(gram.residual() / double(samples))));
    used += samples;
    gram.template resolve<T>(exact, range.allowed);

    bool enough = false;
    for (Index unused = samples; unused > 0; --unused) {
      const double missed = gram.residual() / double(unused);
      const bool negligible = missed <= kNegligibleShare * kNegligibleShare * range.allowed;
      enough |= unused >= kOversampling && missed <= kRangeShare * kRangeShare * range.allowed;
      if (negligible) break;
      gram.step();
    }
    const Matrix<T> more = converted<T>(gram.basis_of(exact));
    range.basis.project_out(more);  // again, since normalising magnifies what rounding left
    range.basis.append(more);
    if (enough) return range;
  }
  return std::nullopt;
}

// An estimate of the spectral radius of A⁻¹, by a few steps of the power method.
template <Scalar T>
double size_of_inverse(View<const T> a) {
  const SquareLu<T> lu(a);
  const Matrix<T> x = transposed<T>(test_matrix<T>().block(0, 0, a.rows, 1));
  double before = 0, after = 0;
  for (int step = 0; step < 3; ++step) {
    lu.solve_from_right(x);
    before = std::exchange(after, 0);
    for (const double number : x.buffer().template as<RealOf<T>>()) after += number * number;
  }
  return std::sqrt(after / before);
}

}  // namespace

template <Scalar T>
Accuracy accuracy_beside(View<const T> diagonal, Index blocks, Accuracy accuracy) {
  require(diagonal.rows <= kWidestTile, "a tile is no wider than the test matrix");
  const double share = kHarmlessInverse / size_of_inverse(diagonal);
  accuracy.least_norm *= share >= kLowestShare ? std::min(share, 1.0) : kLowestShare;
  return accuracy_among(blocks, accuracy);
}

Accuracy accuracy_among(Index blocks, Accuracy accuracy) {
  accuracy.least_norm *= std::min(kFewBlocks / double(blocks), 1.0);
  return accuracy;
}

Accuracy accuracy_beside_any(Index blocks, Accuracy accuracy) {
  accuracy.least_norm *= kLowestShare;
  return accuracy_among(blocks, accuracy);
}

template <Scalar T>
Tile<T> compress(const Tile<T>& a, Accuracy accuracy) {
  using E = EntryOf<T>;
  require(a.cols() <= kWidestTile, "a tile is no wider than the test matrix");
  if (a.rank() == 0) return a;
  const auto most = Index(kWorthCompressing * double(a.rows() * a.cols()) / double(a.rows() + a.cols()));
  const auto range = find_range(a, accuracy, std::min(most, kWidestTile / 2));
  if (!range) return {{}, expand(a)};

  // A ≈ Q·B, where B = QᴴA. Then B ≈ W·B[pivots, :].
  const Basis<T>& basis = range->basis;
  const Matrix<T> b =
      product<T>(a.is_dense() ? basis.q_adjoint : product<T>(basis.q_adjoint, *a.left), a.right);
  const Matrix<E> exact = converted<E>(b), columns = adjoint<E>(exact);
  PivotedCholesky<E> gram(product<E>(exact, columns));
  gram.template resolve<T>(columns, range->allowed);
  while (gram.residual() > range->allowed) gram.step();
  if (gram.rank() > most) return {{}, expand(a)};
  return {product<T>(basis.q, converted<T>(gram.interpolation())), gather_rows<T>(b, gram.pivots())};
}

#define INSTANTIATE(T)                                                  \
  template Accuracy accuracy_beside<T>(View<const T>, Index, Accuracy); \
  template Tile<T> compress<T>(const Tile<T>&, Accuracy);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::low_rank
