#include "numeric/verdict/rounded_body.hpp"

#include "core/median.hpp"

namespace farsolve::numeric {
namespace {

// Of a line's sum, beside that of its magnitudes.
constexpr double kArithmetic = 1e-14, kMostNoise = 1e-3;
// Of the largest sum over the lowest quartile. True sums stand out at a support, and fade away from it.
constexpr double kMostSpread = 100;
constexpr double kPenalty = 1e6;  // times the usual row
constexpr Index kFewestRows = 8, kColumns = 32;

template <Entry E>
class Sums {
 public:
  Sums(const RemoteSystem<E>& system, const Products<E>& sums)
      : system_(system), sums_(unscaled_columns<E>(system.scaling, sums.signed_sum)) {
    for (Index i = 0; i < n_; ++i) {
      const double share = modulus(sums.signed_sum(i, 0)) / sums.absolute_sum(i, 0);
      if (share <= kArithmetic) sums_(i, 0) = 0;
      if (!(share <= kArithmetic)) shares_.push_back(worst(0., share));
    }
    std::ranges::sort(shares_);
    std::vector<double> sizes;
    for (Index i = 0; i < n_; ++i)
      sizes.push_back(std::log2(sums.absolute_sum(i, 0)) - system.scaling.row_exponents[i]);
    has_penalties_ = std::ranges::max(sizes) > median(sizes) + std::log2(kPenalty);
  }

  // Rounding would have spoilt that.
  bool mostly_vanish() const { return 4 * std::ssize(shares_) <= n_; }

  // They may have been added later, with all their digits.
  bool has_penalties() const { return has_penalties_; }

  // By so much of themselves the entries must change to set the model free, if that looks like noise.
  double noise() const {
    if (std::ssize(shares_) < kFewestRows || shares_.back() > kMostNoise ||
        shares_.back() > kMostSpread * shares_[shares_.size() / 4] || !signs_are_random())
      return 0;
    return columns_speak_against_noise() ? 0 : shares_.back();
  }

 private:
  // Springs to the ground have one sign. A field changes it seldom, from a node's unknown to the next node's.
  bool signs_are_random() const {
    std::vector<int> signs;
    for (const E sum : std::span(sums_.data, n_)) {
      const double part =
          std::abs(std::real(sum)) >= std::abs(std::imag(sum)) ? std::real(sum) : std::imag(sum);
      signs.push_back((part > 0) - (part < 0));
    }
    const double below = double(std::ranges::count(signs, -1)) / double(shares_.size());
    const auto change_often = [&](Index step) {
      double pairs = 0, changes = 0;
      for (Index i = step; i < n_; ++i)
        pairs += signs[i] * signs[i - step] != 0, changes += signs[i] * signs[i - step] < 0;
      const double expected = 2 * below * (1 - below) * pairs;
      return changes >= std::min(expected / 2, expected - 3 * std::sqrt(expected));
    };
    return 8 * std::min(below, 1 - below) >= 1 && std::ranges::all_of(std::array{1, 2, 3, 6}, change_often);
  }

  // Noise would not leave the columns' sums at zero. Nor would it give a row nearly the sum of the next, as a
  // node's mass does, or of the row with which it has most to do, as a smooth coefficient does.
  bool columns_speak_against_noise() const {
    const std::vector<Index> chosen = spread_columns(n_, std::min(n_, kColumns));
    const auto units = Matrix<E>::zeros(n_, std::ssize(chosen));
    for (Index k = 0; k < units.cols; ++k) units(chosen[k], k) = 1;
    const Matrix<E> columns =
        unscaled_columns<E>(system_.scaling, system_.multiply(units, Summation::working).signed_sum);
    const auto are_alike = [&](Index i, Index j, double share) {
      return j >= 0 && j < n_ && modulus(sums_(i, 0) - sums_(j, 0)) < share * modulus(sums_(i, 0));
    };
    Index vanishing = 0, nodal = 0, smooth = 0;
    for (Index k = 0; k < columns.cols; ++k) {
      const Index j = chosen[k];
      decltype(widened(E())) sum = 0;
      Wide moduli = 0;
      Index nearest = j == 0;
      for (Index i = 0; i < n_; ++i) {
        sum += widened(columns(i, k)), moduli += modulus(columns(i, k));
        if (i != j && modulus(columns(i, k)) > modulus(columns(nearest, k))) nearest = i;
      }
      vanishing += std::abs(sum) <= kArithmetic * moduli;
      nodal += are_alike(j, j - 1, 1e-4) || are_alike(j, j + 1, 1e-4);
      smooth += are_alike(j, nearest, 0.3);
    }
    return 4 * std::max({vanishing, nodal, smooth}) >= 3 * columns.cols;
  }

  const RemoteSystem<E>& system_;
  const Index n_ = system_.n();
  const Matrix<E> sums_;
  std::vector<double> shares_;  // of those that do not vanish, ascending
  bool has_penalties_;
};

}  // namespace

template <Entry E>
double rounding_that_holds_a_body(const Tools<E>& tools, const Look<E>& look, const InverseNorms& inverse,
                                  Candidate<E> weakest) {
  if (look.sums().signed_sum.cols == 0) return 0;
  const Sums<E> sums(tools.system, look.sums());
  if (const double noise = sums.noise(); noise > 0) return noise;
  const double rounding = look.rounding().of_most;
  if (rounding <= tools.system.entry_errors.of_matrix || sums.mostly_vanish() || sums.has_penalties() ||
      rounding * tools.system.scaling.norm1 * inverse.scaled < 1)
    return 0;
  RemoteSystem<E> coarser = tools.system;
  coarser.entry_errors.of_matrix = rounding;
  return may_be_singular_within_errors<E>({coarser, tools.gate, tools.corrector}, inverse, weakest) ? rounding
                                                                                                    : 0;
}

#define INSTANTIATE(E)                                                                             \
  template double rounding_that_holds_a_body(const Tools<E>&, const Look<E>&, const InverseNorms&, \
                                             Candidate<E>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
