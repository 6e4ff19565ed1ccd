#include "numeric/verdict/rounded_body.hpp"

#include "core/median.hpp"
#include "numeric/verdict/line_sums.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kPenalty = 1e6;  // times the usual row
constexpr double kMoving = 0.01;  // of the largest scaled unknown
constexpr double kMostAsymmetry = 1e-3, kDeviations = 4;
constexpr Index kFewestPairs = 10;
// Of ‖S⁻¹‖ over √n. A random matrix is seldom so soft.
constexpr double kSlender = 300;
// Noise of 10⁻⁴ has a magnification of about 10⁴·√n. So up to this order, x may need one digit fewer.
constexpr Index kSmall = 400;
constexpr Goal kRoughly{&Errors::relative_residual, 1e-4, 1e-3};

template <Entry E>
class Inspection {
 public:
  Inspection(const Tools<E>& tools, const Look<E>& look, const InverseNorms& inverse, Candidate<E> weakest)
      : tools_(tools), look_(look), inverse_(inverse), weakest_(weakest) {}

  Hold run(int digits_needed) {
    const MatrixRounding& shown = look_.rounding();
    if (!rows_.mostly_vanish() && !has_penalties() && may_make_it_singular(shown.of_most))
      return {shown.of_most};
    if (!system_.multiply_adjoint || n_ < 3) return {};
    const bool is_short =
        shown.has_short_ones && (shown.of_all == 0 || shown.may_be_fixed_point || n_ <= kSmall);
    const int unsuspected = is_short ? 3 : kUsualDigits - (n_ <= kSmall);
    if (!rows_.may_be_noise() && digits_needed <= unsuspected) return {.digits = unsuspected};
    return {by_lines()};
  }

 private:
  double by_lines() {
    const LineSums<E> columns = fetch_lines();
    std::optional<double> of_rows, of_columns;
    system_.compute([&] { of_rows = rows_.share_of_rounding(), of_columns = columns.share_of_rounding(); });
    if (!of_rows || !of_columns) return 0;
    for (const bool by_rows : {true, false}) {
      const LineSums<E>&side = by_rows ? rows_ : columns, &other = by_rows ? columns : rows_;
      // Noise would have spoilt the other side's sums too.
      const double noise = other.mostly_vanish() ? 0 : side.share_of_noise(other);
      const double share = std::max(noise, by_rows ? *of_rows : *of_columns);
      if (share > 0 && hold_a_translation(by_rows, side.up_to(share))) return share;
    }
    return rows_.mostly_vanish() || columns.mostly_vanish() ? 0 : by_symmetry(columns);
  }

  template <class T>
  Vector<T> unscaled(const Matrix<T>& sums) const {
    const Matrix<T> column = unscaled_columns<T>(scaling_, sums);
    return {column.data, column.data + n_};
  }

  std::vector<bool> moving_unknowns() const {
    const Vector<E>& y = weakest_.trial->y;
    const double peak = max_abs<E>({y.data(), n_, 1, n_});
    std::vector<bool> moves;
    for (const E entry : y) moves.push_back(modulus(entry) >= kMoving * peak);
    return moves;
  }

  // They may have been added later, with all their digits.
  bool has_penalties() const { return std::ranges::max(sizes_) > kPenalty * median(sizes_); }

  bool may_make_it_singular(double error) const {
    if (error <= system_.entry_errors.of_matrix || error * scaling_.norm1 * inverse_.scaled < 1) return false;
    RemoteSystem<E> coarser = system_;
    coarser.entry_errors.of_matrix = error;
    return may_be_singular_within_errors<E>({coarser, tools_.gate, tools_.corrector}, inverse_, weakest_);
  }

  Matrix<E> units(const std::vector<Index>& chosen, Index more) const {
    const auto x = Matrix<E>::zeros(n_, std::ssize(chosen) + more);
    for (Index k = 0; const Index i : chosen) x(i, k++) = 1;
    return x;
  }

  // Shows the rows their entries, and returns the columns. A column is taken to be as large as its row.
  LineSums<E> fetch_lines() {
    const Matrix<E> y = units(rows_.chosen(), 1);
    const Index count = y.cols - 1;
    const int least = std::ranges::min(scaling_.row_exponents);
    for (Index i = 0; i < n_; ++i) y(i, count) = std::scalbn(1., least - scaling_.row_exponents[i]);
    const Matrix<E> products = system_.multiply_adjoint(y), rows(n_, count + 1);
    std::optional<LineSums<E>> columns;
    system_.compute([&] {
      for (Index k = 0; k <= count; ++k) {
        const int exponent = k < count ? scaling_.row_exponents[rows_.chosen()[k]] : least;
        for (Index j = 0; j < n_; ++j)
          rows(j, k) = E(widened(conjugate(products(j, k))) *
                         wide_power_of_two(-exponent - scaling_.col_exponents[j]));
      }
      rows_.show(Matrix<E>::copy_of(rows.col_range(0, count)));
      columns.emplace(Vector<E>(rows.column(count), rows.column(count) + n_), sizes_, moves_);
    });
    const Matrix<E> x = units(columns->chosen(), 0);
    columns->show(unscaled_columns<E>(scaling_, system_.multiply(x, Summation::working).signed_sum));
    return std::move(*columns);
  }

  // A sum acts like a spring to the ground. As A·1 has all the rows' sums, A⁻¹ of some is their part in
  // holding the translation 1. For the columns, the mean of A⁻ᵀ·s is sᵀ·A⁻¹·1 over their number.
  bool hold_a_translation(bool of_rows, const Vector<E>& errors) const {
    const Wide count = Wide(n_ - std::ranges::count(errors, E(0)));
    Vector<E> load(n_);
    for (Index i = 0; i < n_; ++i) {
      const E force = of_rows ? errors[i] : E(errors[i] != E(0));
      load[i] = E(widened(force) * wide_power_of_two(scaling_.row_exponents[i]));
    }
    const double unit = max_abs<E>({load.data(), n_, 1, n_});
    if (!std::isnormal(unit)) return false;
    for (E& entry : load) entry /= unit;
    Refinement<E> motion({.c = std::move(load), .y = Vector<E>(n_)}, kRoughly);
    Refinement<E>::refine(tools_, {&motion, 1});
    Wide largest = 0;
    decltype(widened(E())) work = 0;
    for (Index j = 0; j < n_; ++j) {
      const auto x = widened(motion.trial().y[j]) * (unit * wide_power_of_two(scaling_.col_exponents[j]));
      if (errors[j] != E(0)) largest = std::max(largest, std::abs(x)), work += widened(errors[j]) * x;
    }
    return (of_rows ? largest : std::abs(work) / count) >= kUndetermined;
  }

  // If nearly all entries equal their mirror images to a few digits, the rest shows their noise, or that one
  // of the two is a print of the other. This serves motions of any shape, such as a turn about a pin.
  double by_symmetry(const LineSums<E>& columns) const {
    const View<const E> one = columns.spread_lines(), other = rows_.spread_lines();
    std::vector<double> shares, prints;
    double typical = 0;
    system_.compute([&] {
      for (Index k = 0; k < one.cols; ++k) {
        for (Index i = 0; i < n_; ++i) {
          if (i == columns.chosen()[k] || one(i, k) == E(0)) continue;
          const double share = worst(0., modulus(one(i, k) - other(i, k)) / modulus(one(i, k)));
          shares.push_back(share);
          if (share == 0 || share > kMostAsymmetry || std::ssize(prints) >= kFewestPairs) continue;
          if (const double error = rounding_between(std::real(one(i, k)), std::real(other(i, k))))
            prints.push_back(error);
        }
      }
      typical = typical_over_worst(columns);
    });
    const Index apart = std::ranges::count_if(shares, [](double share) { return share > kMostAsymmetry; });
    if (std::ssize(shares) < kFewestPairs || 5 * apart > std::ssize(shares)) return 0;
    if (const double noise = median(shares); noise > 10 * kEpsilon)
      return may_make_it_singular(noise * typical) ? noise : 0;
    const bool is_slender = inverse_.scaled >= kSlender * std::sqrt(n_);
    const double error = prints.size() >= 2 ? std::ranges::min(prints)
                         : is_slender       ? look_.rounding().of_exact_print
                                            : 0;
    return !has_penalties() && may_make_it_singular(error) ? error : 0;
  }

  // Independent errors mostly cancel in the energy of the weakest motion.
  double typical_over_worst(const LineSums<E>& columns) const {
    const View<const E> lines = columns.spread_lines();
    const auto motion = [&](Index j) {
      return modulus(weakest_.trial->y[j]) * wide_power_of_two(scaling_.col_exponents[j]);
    };
    Wide sum = 0, squares = 0;
    for (Index k = 0; k < lines.cols; ++k) {
      for (Index i = 0; i < n_; ++i) {
        const Wide energy = motion(i) * modulus(lines(i, k)) * motion(columns.chosen()[k]);
        sum += energy, squares += energy * energy;
      }
    }
    return sum > 0 ? 2 * kDeviations * double(std::sqrt(squares * Wide(lines.cols) / Wide(n_)) / sum) : 0;
  }

  const Tools<E>& tools_;
  const Look<E>& look_;
  const InverseNorms inverse_;
  const Candidate<E> weakest_;
  const RemoteSystem<E>& system_ = tools_.system;
  const Scaling& scaling_ = system_.scaling;
  const Index n_ = system_.n();
  const std::vector<double> sizes_ = unscaled(look_.sums().absolute_sum);
  const std::vector<bool> moves_ = moving_unknowns();
  LineSums<E> rows_{unscaled(look_.sums().signed_sum), sizes_, moves_};
};

}  // namespace

template <Entry E>
Hold what_holds_the_body(const Tools<E>& tools, const Look<E>& look, const InverseNorms& inverse,
                         Candidate<E> weakest, int digits_needed) {
  return Inspection<E>(tools, look, inverse, weakest).run(digits_needed);
}

#define INSTANTIATE(E) \
  template Hold what_holds_the_body(const Tools<E>&, const Look<E>&, const InverseNorms&, Candidate<E>, int);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
