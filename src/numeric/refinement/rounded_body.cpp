#include "numeric/refinement/rounded_body.hpp"

#include <random>
#include <set>

#include "numeric/last_digits.hpp"
#include "numeric/refinement/null_vector.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kLeastOrder = 5;
constexpr Index kMotions = 14;  // those of two bodies, and the next
constexpr Index kColumns = 24;
// Between the k softest motions and the next. A random matrix has a gap of g with a chance of about g^−k².
constexpr double kGap = 20, kGapAfterOneOddMotion = 1e4;
constexpr double kDeviations = 4;
// Rounding would move so many sums all one way with a chance of 2⁻¹⁵.
constexpr Index kFewestSupports = 16;

// Returns the length that each column has beside those before it.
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
struct SoftMotions {
  std::vector<double> compliances;  // about the largest singular values of S⁻¹
  Vector<E> softest;
};

// By inverse iteration on a block.
template <Entry E>
SoftMotions<E> soft_motions(const RemoteSystem<E>& system) {
  const Index n = system.n(), width = std::min(kMotions, n);
  const Vector<E> start = random_vector<E>(n * width, system.seed);
  Matrix<E> block = Matrix<E>::copy_of(View<const E>{start.data(), n, width, n});
  SoftMotions<E> motions;
  for (const Op op : {Op::plain, Op::adjoint, Op::plain}) {
    block = Matrix<E>::copy_of(system.solve(op, block));
    system.compute([&] { motions.compliances = orthonormalise(block); });
  }
  std::ranges::sort(motions.compliances, std::greater(), [](double length) { return worst(0., length); });
  motions.softest.assign(block.column(0), block.column(0) + n);
  return motions;
}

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

// Some of A's own columns, drawn by how far their unknowns move.
template <Entry E>
class Columns {
 public:
  Columns(const RemoteSystem<E>& system, const Vector<E>& motion) : scaling_(system.scaling), n_(system.n()) {
    std::vector<double> weights;
    for (const E entry : motion) weights.push_back(std::norm(entry) + 1e-300);
    std::mt19937_64 random(system.seed);
    std::discrete_distribution<Index> draw(weights.begin(), weights.end());
    std::set<Index> drawn;
    for (Index tries = 0; tries < 8 * kColumns && std::ssize(drawn) < kColumns; ++tries)
      drawn.insert(draw(random));
    indices_.assign(drawn.begin(), drawn.end());

    // A product with a unit vector is exact, and so are the scales.
    const auto units = Matrix<E>::zeros(n_, count() + 1);
    for (Index k = 0; k < count(); ++k) units(indices_[k], k) = 1;
    std::fill_n(units.column(count()), n_, E(1));
    const Matrix<E> scaled = system.multiply(units, Summation::working).signed_sum;
    system.compute([&] {
      for (Index k = 0; k < count(); ++k) {
        for (Index i = 0; i < n_; ++i)
          entries_.push_back(E(widened(scaled(i, k)) * wide_power_of_two(-scaling_.row_exponents[i])));
      }
      for (Index i = 0; i < n_; ++i) {
        const auto sum = widened(scaled(i, count())) * wide_power_of_two(-scaling_.row_exponents[i]);
        row_sums_.push_back(std::real(sum) + std::imag(sum));
      }
      digits_ = last_digits_of(as_reals(std::span(entries_)));
      for (Index k = 0; !digits_.units.empty() && k < count(); ++k) add(k);
    });
  }

  // Rounding leaves different columns different sums. Supports change only a few.
  bool are_exact() const {
    const auto is_common = [&](const Column& one) {
      const Index others = std::ranges::count_if(different_, [&](const Column& other) {
        return std::abs(one.sum - other.sum) > 1e-3 * one.least_unit;
      });
      return (one.sum == 0 || different_.size() >= 4) && others <= std::ssize(different_) / 12;
    };
    return different_.empty() || std::ranges::any_of(different_, is_common) || rows_are_exact();
  }

  // The most that rounding may have added to a motion's, in S.
  double stiffness_of_rounding() const {
    // The errors of different columns mostly cancel, but a mesh may have symmetries that so few do not show.
    const double left = std::ssize(different_) < count() ? 1 : std::sqrt(std::max(4 / double(n_), 0.01));
    double sum = 0;
    for (const Column& column : different_)
      sum += digits_.is_fixed ? std::min(column.worst, kDeviations * left * column.deviation + column.bias)
                              : column.worst;
    return sum / double(different_.size());
  }

 private:
  struct Column {
    Wide sum = 0, squares = 0;  // of its numbers
    double least_unit = kInfinity;
    double worst = 0, deviation = 0, bias = 0;  // of the sum of its errors, in S
  };

  Index count() const { return std::ssize(indices_); }

  // Rounding scatters the sums of different rows too. In a Markov chain they are all the same, or many are
  // zero and the others have one sign.
  bool rows_are_exact() const {
    if (!digits_.is_fixed || different_.size() < 4) return false;
    const double noise = 1e-3 * different_.front().least_unit;
    const auto [least, most] = std::ranges::minmax(row_sums_);
    const Index zeros = std::ranges::count_if(row_sums_, [&](Wide sum) { return std::abs(sum) < noise; });
    return most - least < noise ||
           ((least > -noise || most < noise) && 8 * zeros >= n_ && n_ - zeros >= kFewestSupports);
  }

  void add(Index k) {
    const auto numbers = as_reals(std::span(entries_));
    Column column;
    Index faint = 0, nonzero = 0;
    for (Index at = k * n_ * kRealsIn<E>; at < (k + 1) * n_ * kRealsIn<E>; ++at) {
      const double unit = digits_.units[at];
      if (unit == 0) continue;
      const double error = std::scalbn(
          unit / 2, scaling_.row_exponents[at / kRealsIn<E> % n_] + scaling_.col_exponents[indices_[k]]);
      column.sum += numbers[at], column.squares += Wide(numbers[at]) * numbers[at];
      column.least_unit = std::min(column.least_unit, unit);
      column.worst += error, column.deviation += error * error / 3;
      ++nonzero, faint += std::abs(numbers[at]) < 3.5 * unit;
    }
    column.deviation = std::sqrt(column.deviation);
    // Entries of about one unit, as a far field has, do not round up and down alike.
    if (2 * faint > nonzero) column.bias = column.worst / 2;
    if (std::abs(column.sum) < 1e-3 * column.least_unit) column.sum = 0;
    const auto is_alike = [&](const Column& other) {
      return std::abs(other.squares - column.squares) <= 1e-15 * column.squares;
    };
    if (std::ranges::none_of(different_, is_alike)) different_.push_back(column);
  }

  const Scaling& scaling_;
  const Index n_;
  std::vector<Index> indices_;
  Vector<E> entries_;  // column after column
  std::vector<Wide> row_sums_;
  LastDigits digits_;
  std::vector<Column> different_;  // in more than their order
};

}  // namespace

template <Entry E>
std::optional<RoundedBody> find_rounded_body(const Tools<E>& tools, const InverseNorms& inverse) {
  const RemoteSystem<E>& system = tools.system;
  if (system.n() < kLeastOrder || system.scaling.norm1 * inverse.scaled < kGap) return {};
  const SoftMotions<E> motions = soft_motions(tools.corrector.sharpened());
  if (!stand_apart(system.scaling, motions)) return {};
  const Columns<E> columns(system, motions.softest);
  if (columns.are_exact()) return {};
  // Low-precision factors hold the body by their own errors.
  const double compliance = std::max(motions.compliances[0], system.low_precision() ? inverse.scaled / 2 : 0);
  if (compliance * columns.stiffness_of_rounding() < 1) return {};
  return RoundedBody{columns.stiffness_of_rounding(), describe_null_vector<E>(motions.softest)};
}

#define INSTANTIATE(E) \
  template std::optional<RoundedBody> find_rounded_body(const Tools<E>&, const InverseNorms&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
