#include "numeric/refinement/soft_motions.hpp"

#include "numeric/refinement/refinement.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kMotions = 14;  // those of two bodies, and the next
constexpr Index kFollowed = 4;
// Between the k softest motions and the next. A random matrix has a gap of g with a chance of about g^−k².
constexpr double kGap = 20, kGapAfterOneOddMotion = 1e4;

// Many unknowns move, and all one way.
template <Entry E>
bool is_translation(const Scaling& scaling, const Vector<E>& y) {
  decltype(widened(E())) sum = 0;
  Wide moduli = 0, squares = 0;
  for (Index j = 0; j < std::ssize(y); ++j) {
    const auto x = widened(y[j]) * wide_power_of_two(scaling.weight_exponent(j));
    sum += x, moduli += std::abs(x), squares += std::norm(x);
  }
  return std::abs(sum) >= 0.95 * moduli && moduli * moduli >= std::min(8., 0.95 * double(y.size())) * squares;
}

template <Entry E>
bool stand_apart(const Scaling& scaling, const SoftMotions<E>& motions) {
  for (std::size_t k = 1; k < motions.compliances.size(); ++k) {
    const bool is_odd = k == 1 && !is_translation(scaling, motions.softest);
    if (motions.compliances[k - 1] >= (is_odd ? kGapAfterOneOddMotion : kGap) * motions.compliances[k])
      return true;
  }
  // Coarse rounding spreads a solid's six motions out, up to the many that are all alike.
  const std::vector<double>& all = motions.compliances;
  return std::ssize(all) == kMotions && all[2] >= kGap * all[6] && all[6] <= 2 * all.back();
}

// The combination of orthonormal motions that comes nearest to moving all unknowns alike.
template <Entry E>
Vector<E> nearest_to_translation(const Scaling& scaling, const Matrix<E>& motions) {
  Vector<E> nearest(motions.rows);
  const int least = std::ranges::min(scaling.col_exponents);
  for (Index k = 0; k < motions.cols; ++k) {
    E along = 0;
    for (Index j = 0; j < motions.rows; ++j)
      along += conjugate(motions(j, k)) * std::scalbn(1., least - scaling.col_exponents[j]);
    for (Index j = 0; j < motions.rows; ++j) nearest[j] += along * motions(j, k);
  }
  return nearest;
}

}  // namespace

template <Entry E>
std::vector<double> orthonormalise(const Matrix<E>& a) {
  std::vector<double> lengths;
  for (Index k = 0; k < a.cols; ++k) {
    const std::span column(a.column(k), a.rows);
    for (Index earlier = 0; earlier < 2 * k; ++earlier) {
      const E* const other = a.column(earlier % k);
      E along = 0;
      for (Index i = 0; i < a.rows; ++i) along += conjugate(other[i]) * column[i];
      for (Index i = 0; i < a.rows; ++i) column[i] -= along * other[i];
    }
    lengths.push_back(norm2<E>(column));
    for (E& entry : column) entry = std::isnormal(lengths[k]) ? entry / lengths[k] : E(0);
  }
  return lengths;
}

template <Entry E>
SoftMotions<E> soft_motions(const RemoteSystem<E>& system, double least_compliance) {
  const Index n = system.n(), width = std::min(kMotions, n);
  const Vector<E> start = random_vector<E>(n * width, system.seed);
  Matrix<E> block = Matrix<E>::copy_of(View<const E>{start.data(), n, width, n});
  Matrix<E> loads;
  SoftMotions<E> motions;
  for (const Op op : {Op::plain, Op::adjoint, Op::plain}) {
    motions.load.assign(block.column(0), block.column(0) + n);
    loads = std::exchange(block, Matrix<E>::copy_of(system.solve(op, block)));
    system.compute([&] { motions.compliances = orthonormalise(block); });
  }
  motions.compliance = motions.compliances[0];
  for (Index k = 1; k < std::min(kFollowed, width); ++k)
    motions.next.push_back({Vector<E>(loads.column(k), loads.column(k) + n),
                            Vector<E>(block.column(k), block.column(k) + n), motions.compliances[k]});
  std::ranges::sort(motions.compliances, std::greater(), [](double length) { return worst(0., length); });
  motions.compliances[0] = std::max(motions.compliances[0], least_compliance);
  motions.softest.assign(block.column(0), block.column(0) + n);
  system.compute([&] {
    motions.stand_apart = stand_apart(system.scaling, motions);
    motions.include_translation =
        is_translation(system.scaling, motions.softest) ||
        is_translation(system.scaling, nearest_to_translation(system.scaling, block));
  });
  return motions;
}

#define INSTANTIATE(E)                                           \
  template std::vector<double> orthonormalise(const Matrix<E>&); \
  template SoftMotions<E> soft_motions(const RemoteSystem<E>&, double);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
