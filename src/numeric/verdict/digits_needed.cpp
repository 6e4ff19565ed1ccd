// Relative errors of e change y by at most e·|S⁻¹|·g, with g = |S||y| + |c| (Skeel, J. ACM 26, 1979).
#include "numeric/verdict/digits_needed.hpp"

namespace farsolve::numeric {
namespace {

// Beyond this, rough factors may know nothing of the softest motion.
constexpr int kPlainlySolved = 10;
constexpr double kOverOneRow = 2;  // another may feel g more than the one that is picked

// ‖y‖∞, or that of the other part of a complex right-hand side if it is more.
template <Entry E>
double size_of(std::span<const Candidate<E>> candidates, Index k) {
  Wide size = 0;
  for (Index part = std::max<Index>(0, k - 1); part < std::min(k + 2, std::ssize(candidates)); ++part) {
    if (candidates[part].rhs == candidates[k].rhs)
      size = std::max(size, candidates[part].errors.size * candidates[part].trial->unit);
  }
  return double(size / candidates[k].trial->unit);
}

// ‖S⁻¹‖∞ is at least this. Where one row gathers many loads, the 1-norm is far less.
double by_rows(const Scaling& scaling, const InverseNorms& inverse) {
  int heaviest = scaling.weight_exponent(0);
  for (Index j = 0; j < std::ssize(scaling.col_exponents); ++j)
    heaviest = std::max(heaviest, scaling.weight_exponent(j));
  return double(inverse.weighted * wide_power_of_two(-heaviest));
}

// ‖|S⁻¹|·g‖∞ for each column, from the row that moves most under g in shares of either sign.
template <Entry E>
std::vector<double> felt_most(const RemoteSystem<E>& system, const Matrix<double>& g) {
  const Matrix<E> loads(g.rows, g.cols), units = Matrix<E>::zeros(g.rows, g.cols);
  system.compute([&] {
    const Vector<E> shares = random_vector<E>(g.rows, system.seed);
    for (Index k = 0; k < g.cols; ++k) {
      for (Index i = 0; i < g.rows; ++i) loads(i, k) = g(i, k) * (shares[i] + 0.25);
    }
  });
  const Matrix<E> moved = system.solve(Op::plain, loads);
  system.compute([&] {
    for (Index k = 0; k < g.cols; ++k)
      units(heaviest_rows<E>(moved.col_range(k, k + 1), 1, nullptr)[0], k) = 1;
  });
  const Matrix<E> rows = system.solve(Op::adjoint, units);
  std::vector<double> felt(g.cols);
  system.compute([&] {
    for (Index k = 0; k < g.cols; ++k) {
      for (Index i = 0; i < g.rows; ++i) felt[k] += kOverOneRow * modulus(rows(i, k)) * g(i, k);
    }
  });
  return felt;
}

}  // namespace

// A print with d digits has errors of 5·10⁻ᵈ.
int digits_for(double magnification) {
  return int(
      std::clamp<double>(std::ceil(std::log10(5 * worst(1., magnification) / kUndetermined)), 0, kAllDigits));
}

template <Entry E>
int digits_needed(const Tools<E>& tools, const InverseNorms& inverse,
                  std::span<const Candidate<E>> candidates, std::span<const Refinement<E>> refinements) {
  const double magnification = std::max(inverse.scaled, by_rows(tools.system.scaling, inverse));
  const auto bound_of = [&](Index k) {
    return digits_for(magnification * candidates[k].errors.largest_terms / size_of(candidates, k));
  };
  int digits = 0, highest = 0;
  std::vector<Index> open;
  for (Index k = 0; k < std::ssize(candidates); ++k) {
    highest = std::max(highest, bound_of(k));
    bound_of(k) > kUsualDigits ? open.push_back(k) : void(digits = std::max(digits, bound_of(k)));
  }
  if (open.empty()) return digits;

  const RemoteSystem<E> system = highest > kPlainlySolved ? tools.corrector.sharpened() : tools.system;
  const Matrix<double> g(system.n(), std::ssize(open));
  system.compute([&] {
    for (Index k = 0; k < g.cols; ++k) {
      const double size = size_of(candidates, open[k]);
      for (Index i = 0; i < g.rows; ++i)
        g(i, k) = (refinements[open[k]].terms()[i] + modulus(candidates[open[k]].trial->c[i])) / size;
    }
  });
  for (Index k = 0; const double felt : felt_most(system, g))
    digits = std::max(digits, std::min(bound_of(open[k++]), digits_for(felt)));
  return digits;
}

#define INSTANTIATE(E)                                                                            \
  template int digits_needed(const Tools<E>&, const InverseNorms&, std::span<const Candidate<E>>, \
                             std::span<const Refinement<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
