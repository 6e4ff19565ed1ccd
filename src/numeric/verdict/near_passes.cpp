#include "numeric/verdict/near_passes.hpp"

#include "core/probe.hpp"
#include "numeric/refinement/refinement.hpp"

namespace farsolve::numeric {
namespace {

// Two exact products that are summed in other orders differ by nearly as much.
constexpr double kRounding = kEpsilon;
// Of the distance to the nearest singular matrix.
constexpr double kHarmlessShare = 1e-3;

}  // namespace

template <Entry E>
NearPasses<E>::NearPasses(RemoteSystem<E>& system, Multiply<E> multiply)
    : system_(system), multiply_(std::move(multiply)) {
  system.has_near_products &= system.rough;
}

// In single precision, so that it is sent in half the bytes.
template <Entry E>
void NearPasses<E>::call_witness() {
  if (!system_.has_near_products || witness_.cols > 0) return;
  system_.compute([&] {
    Vector<E> y = random_vector<E>(system_.n(), system_.seed + 2);
    for (double& number : as_reals(std::span(y))) number = float(number);
    witness_ = Matrix<E>(system_.n(), 1);
    for (Index j = 0; j < witness_.rows; ++j)
      witness_(j, 0) = E(widened(y[j]) * wide_power_of_two(system_.scaling.col_exponents[j]));
  });
}

template <Entry E>
Products<E> NearPasses<E>::multiply(View<const E> x, Summation summation) {
  const bool is_near = summation == Summation::near;
  const bool takes_witness = is_near ? witness_.cols > 0 && nearly_.cols == 0
                                     : summation == Summation::working && await_exact_pass();
  if (summation == Summation::working && nearly_.cols == 0) system_.has_near_products = false;
  if (!takes_witness) return multiply_(x, summation);
  const Matrix<E> wider(x.rows, x.cols + 1);
  copy<E>(x, wider.col_range(0, x.cols)), copy<E>(witness_, wider.col_range(x.cols, wider.cols));
  const Products<E> all = multiply_(wider, summation);
  const Products<E> its = all.columns(x.cols, 1);
  if (is_near) nearly_ = its.signed_sum;
  if (!is_near) system_.compute([&] { compare(its); });
  if (!are_borne_out(1)) system_.has_near_products = false;
  return all.columns(0, x.cols);
}

template <Entry E>
void NearPasses<E>::compare(const Products<E>& exactly) {
  double apart = 0, terms = 0;
  for (Index i = 0; i < nearly_.rows; ++i)
    apart += modulus(nearly_(i, 0) - exactly.signed_sum(i, 0)), terms += exactly.absolute_sum(i, 0);
  discrepancy_ = worst(0.0, apart / terms), has_compared_ = true;
}

// A random vector shows a difference of low rank about √n times too small.
template <Entry E>
bool NearPasses<E>::are_borne_out(double condition) const {
  return discrepancy_ <= kRounding ||
         discrepancy_ * std::sqrt(double(system_.n())) * std::max(1.0, condition) <= kHarmlessShare;
}

#define INSTANTIATE(E) template class NearPasses<E>;
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
