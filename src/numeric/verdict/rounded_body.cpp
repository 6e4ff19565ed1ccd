#include "numeric/verdict/rounded_body.hpp"

#include <map>
#include <numeric>
#include <random>

#include "core/median.hpp"
#include "numeric/common_factor.hpp"
#include "numeric/refinement/soft_motions.hpp"
#include "numeric/verdict/forward_error.hpp"
#include "numeric/verdict/line_sums.hpp"
#include "numeric/verdict/near_misses.hpp"
#include "numeric/verdict/null_vector.hpp"

namespace farsolve::numeric {
namespace {

constexpr Index kLeastOrder = 3, kLeastOrderForGaps = 5;
constexpr double kLeastCondition = 20;
// Noise that sums can tell from true entries leaves ‖S⁻¹‖ at least so many times √n.
constexpr double kLeastSoftness = 100;
constexpr Index kFewestLines = 24, kMostLines = 96, kMostEntries = 2'000'000, kPicked = 4;
constexpr double kDeviations = 4, kMostAsymmetry = 1e-3;
constexpr double kGapOfCantilever = 100;  // a uniform one has 39
constexpr double kWorthMeasuring = 0.03, kOfRoundData = 3e-3;
constexpr double kCancelled = 0.05;  // a sum, beside that of the magnitudes

// Then the gap lies beyond those that were found.
template <Entry E>
bool may_be_of_many_bodies(const SoftMotions<E>& motions) {
  return motions.compliances.back() >= 1e5;
}

// Beyond what chance makes of a random matrix. A slender body bends so easily that a free motion leaves no
// gap.
template <Entry E>
bool may_be_slender(const SoftMotions<E>& motions) {
  return motions.compliances[0] >= 3 * kLeastSoftness * std::sqrt(motions.softest.size());
}

// A's own rows, or its columns: the sums of all, and the entries of some.
template <Entry E>
struct Side {
  std::vector<double> motion;  // how much each takes part
  std::vector<Wide> scales;    // that S gives them
  std::vector<decltype(widened(E()))> sums = {};
  std::map<Index, bool> is_drawn = {};
  Matrix<E> entries = {};  // a column for each of those
  LineSums found = {};     // with the formats of the real parts, and then of the imaginary ones

  Side(const Vector<E>& moving, std::span<const int> exponents, std::uint64_t seed) {
    std::vector<double> weights;
    for (const E entry : moving)
      motion.push_back(modulus(entry)), weights.push_back(std::norm(entry) + 1e-300);
    for (const int exponent : exponents) scales.push_back(wide_power_of_two(exponent));
    const Index wanted = std::clamp(kMostEntries / std::ssize(moving), kFewestLines, kMostLines);
    std::mt19937_64 random(seed);
    std::discrete_distribution<Index> draw(weights.begin(), weights.end());
    for (Index tries = 0; tries < 8 * wanted && std::ssize(is_drawn) < wanted; ++tries)
      is_drawn[draw(random)] = true;
  }

  Wide scaled_sum(Index i) const { return worst<Wide>(0, std::abs(sums[i]) * scales[i]); }

  // Those that hold most, the softest motion or any. Returns whether one is new.
  bool pick_holding_lines() {
    const std::size_t before = is_drawn.size();
    std::vector<Index> order(sums.size());
    std::iota(order.begin(), order.end(), 0);
    const std::span picked = std::span(order).first(std::min(kPicked, std::ssize(order)));
    for (const bool by_motion : {false, true}) {
      std::ranges::partial_sort(order, order.begin() + std::ssize(picked), std::greater(), [&](Index i) {
        return scaled_sum(i) * (by_motion ? motion[i] + 1e-300 : 1);
      });
      for (const Index i : picked) is_drawn.emplace(i, false);
    }
    return is_drawn.size() > before;
  }

  // Unit vectors for its lines, and one more column.
  Matrix<E> selection() const {
    const auto units = Matrix<E>::zeros(std::ssize(motion), std::ssize(is_drawn) + 1);
    for (Index k = 0; const auto& [i, drawn] : is_drawn) units(i, k++) = 1;
    return units;
  }

  std::span<const double> numbers(Index k) const {
    return as_reals(std::span(entries.column(k), entries.rows));
  }

  // The imaginary parts' lines come after the real ones'.
  double last_unit(Index line, double number) const {
    const double factor = found.factors[line], earlier = without_factor(std::abs(number), factor);
    return std::isnormal(earlier) ? found.formats[line].last_digit_of(earlier).unit * factor : 0;
  }

  std::vector<NearMisses::Term> terms(Index k, Index part) const {
    std::vector<NearMisses::Term> all;
    for (Index i = 0; i < entries.rows; ++i) {
      const double number = numbers(k)[kRealsIn<E> * i + part];
      if (std::isnormal(number)) all.push_back({i, number, last_unit(k + part * entries.cols, number)});
    }
    return all;
  }

  LineSums judge_part(Index part) const {
    const Matrix<double> parts(entries.rows, entries.cols);
    std::vector<SampledLine> lines;
    for (const auto& [index, drawn] : is_drawn) {
      const Index k = std::ssize(lines);
      for (Index i = 0; i < parts.rows; ++i)
        parts(i, k) = part == 0 ? std::real(entries(i, k)) : std::imag(entries(i, k));
      lines.push_back({std::span(parts.column(k), parts.rows), drawn});
    }
    return judge_sums(lines);
  }

  // A support in either part of complex numbers is a support.
  void judge() {
    found = judge_part(0);
    if (kRealsIn<E> == 1) return;
    const LineSums other = judge_part(1);
    bool has_errors = false;
    for (std::size_t k = 0; k < found.kinds.size(); ++k) {
      LineSums::Kind& kind = found.kinds[k];
      kind = kind == LineSums::support || other.kinds[k] == LineSums::support
                 ? LineSums::support
                 : std::max(kind, other.kinds[k]);
      has_errors |= kind >= LineSums::rounding;
    }
    found.formats.insert(found.formats.end(), other.formats.begin(), other.formats.end());
    found.factors.insert(found.factors.end(), other.factors.begin(), other.factors.end());
    found.were_rescaled |= other.were_rescaled;
    found.look_shortened |= other.look_shortened;
    found.are_orderly = (found.are_orderly || other.are_orderly) && !has_errors;
    found.show_no_errors |= other.show_no_errors;
  }

  // No scaled sum up to this stands out from it.
  Wide reach_of_noise() const {
    Wide noise = 0;
    for (Index k = 0; const auto& [i, drawn] : is_drawn)
      noise = std::max(noise, found.kinds[k++] == LineSums::noise ? scaled_sum(i) : 0);
    return 10 * noise;
  }

  // In a line that moves. The far field of a small support leaves tiny sums of either sign too.
  bool has_more_than_noise() const {
    const Wide reach = reach_of_noise();
    const double peak = std::ranges::max(motion);
    for (Index i = 0; i < std::ssize(sums); ++i) {
      if (motion[i] > 1e-3 * peak && scaled_sum(i) > reach) return true;
    }
    return false;
  }

  // Whether a line's sum is nearly that of the line with which it has most to do.
  bool is_smooth_in_any_order() const {
    Wide differences = 0, pairs = 0;
    for (Index k = -1; const auto& [i, drawn] : is_drawn) {
      if (++k; !drawn) continue;
      Index nearest = i == 0;
      for (Index j = 0; j < entries.rows; ++j)
        nearest = j != i && modulus(entries(j, k)) > modulus(entries(nearest, k)) ? j : nearest;
      // Each counts alike, since two lines that one large entry joins share its error.
      const Wide both = std::norm(sums[i]) + std::norm(sums[nearest]);
      if (both > 0) differences += std::norm(sums[i] - sums[nearest]) / both, ++pairs;
    }
    return pairs >= kFewestLines / 2 && 6 * differences < pairs;
  }

  // Of the sampled lines' sums, each beside its magnitudes.
  Wide median_share() const {
    std::vector<Wide> shares;
    for (Index k = 0; k < entries.cols; ++k) {
      decltype(widened(E())) sum = 0;
      Wide moduli = 0;
      for (const E entry : std::span(entries.column(k), entries.rows))
        sum += widened(entry), moduli += modulus(entry);
      shares.push_back(worst<Wide>(0, std::abs(sum) / moduli));
    }
    std::ranges::sort(shares);
    return shares.empty() ? kInfinity : shares[shares.size() / 2];
  }
};

// The members of a regular mesh are rounded alike, so their columns' misses add up, where others' cancel.
class CommonMiss {
 public:
  // With the share of the softest motion that the column's unknown has.
  void add(Wide miss, double share) {
    sum_ += miss * share, squares_ += std::norm(miss * share), shares_ += share;
  }
  // That they give this motion, unless chance explains it.
  double stiffness() const { return sum_ * sum_ > 9 * squares_ ? double(std::abs(sum_) / shares_) : 0; }

 private:
  Wide sum_ = 0, squares_ = 0, shares_ = 0;
};

template <Entry E>
class Inspection {
 public:
  Inspection(const Tools<E>& tools, const SoftMotions<E>& motions, const InverseNorms& inverse)
      : tools_(tools),
        system_(tools.system),
        motions_(motions),
        // Low-precision factors hold the body by their own errors.
        compliance_(std::max(motions.compliances[0], system_.low_precision() ? inverse.scaled / 2 : 0)) {}

  // The stiffness that errors give the softest motion, if that may be all it has.
  std::optional<double> run() {
    const bool rows_cancel = fetch_columns();
    if (!has_soft_ones_ && !columns_.found.were_rescaled &&
        std::ranges::all_of(columns_.found.formats, &Formats::empty))
      return {};
    if (const auto by_noise = has_soft_ones_ && !sums_vanish() ? held_by_asymmetry() : std::nullopt)
      return by_noise;
    const bool columns_cancel = columns_.median_share() < kCancelled;
    std::optional<double> stiffness = held_by_rounded_forces();
    if (!stiffness && !rows_cancel && !columns_cancel) return {};

    if (system_.multiply_adjoint) fetch_rows();
    if (rows_.found.show_no_errors || columns_.found.show_no_errors) stiffness.reset();
    if (!stiffness) stiffness = unless_round(held_by_sums(rows_, columns_));
    if (!stiffness && columns_cancel) {
      if (columns_.pick_holding_lines()) fetch_columns();
      stiffness = unless_round(held_by_sums(columns_, rows_));
    }
    return rows_.found.are_orderly || columns_.found.are_orderly ? std::nullopt : stiffness;
  }

 private:
  // A product with a unit vector is exact, and so are the scales. Returns whether the rows' numbers mostly
  // cancel.
  bool fetch_columns() {
    const Matrix<E> x = columns_.selection();
    const Index count = x.cols - 1;
    std::fill_n(x.column(count), n_, E(1));
    const Products<E> products = system_.multiply(x, Summation::working);
    double cancelling = 0;
    system_.compute([&] {
      columns_.entries = Matrix<E>(n_, count), rows_.sums.clear(), vanishing_rows_ = 0;
      for (Index k = 0; k < count; ++k) {
        for (Index i = 0; i < n_; ++i)
          columns_.entries(i, k) = E(widened(products.signed_sum(i, k)) / rows_.scales[i]);
      }
      for (Index i = 0; i < n_; ++i) {
        rows_.sums.push_back(widened(products.signed_sum(i, count)) / rows_.scales[i]);
        vanishing_rows_ += rows_.scaled_sum(i) <= 1e-14 * products.absolute_sum(i, count);
        if (rows_.scaled_sum(i) < kCancelled * products.absolute_sum(i, count))
          cancelling += std::norm(motions_.load[i]);
      }
      are_sums_nodal_ = are_nodal(products.absolute_sum.column(count));
      columns_.judge();
    });
    return cancelling > 0.5;
  }

  // A spring or a mass adds the same to each of its node's rows, however they differ. Errors do not.
  bool are_nodal(const double* scaled_moduli) const {
    Index alike = 0;
    for (Index i = 1; i < n_; ++i) {
      const Wide moduli = scaled_moduli[i] / rows_.scales[i],
                 before = scaled_moduli[i - 1] / rows_.scales[i - 1];
      alike += std::abs(rows_.sums[i] - rows_.sums[i - 1]) < 1e-4 * std::abs(rows_.sums[i]) &&
               std::abs(rows_.sums[i]) > 1e-12 * moduli && std::abs(moduli - before) > 1e-6 * moduli;
    }
    return 5 * alike > 2 * n_;
  }

  void fetch_rows() {
    const Matrix<E> y = (rows_.pick_holding_lines(), rows_.selection());
    const Index count = y.cols - 1;
    const Wide least = std::ranges::min(rows_.scales);
    for (Index i = 0; i < n_; ++i) y(i, count) = double(least / rows_.scales[i]);
    const Matrix<E> products = system_.multiply_adjoint(y);
    system_.compute([&] {
      rows_.entries = Matrix<E>(n_, count);
      for (Index k = 0; const auto& [i, drawn] : rows_.is_drawn) {
        for (Index j = 0; j < n_; ++j)
          rows_.entries(j, k) =
              E(widened(conjugate(products(j, k))) / (rows_.scales[i] * columns_.scales[j]));
        ++k;
      }
      for (Index j = 0; j < n_; ++j)
        columns_.sums.push_back(widened(conjugate(products(j, count))) / (least * columns_.scales[j]));
      rows_.judge();
    });
  }

  // A sum acts like a spring to the ground.
  std::optional<double> held_by_sums(const Side<E>& side, const Side<E>& other) const {
    if (side.sums.empty() || side.found.kinds.empty()) return {};
    // True entries scatter too. Noise would have spoilt the other side's sums as much.
    const bool may_be_noise =
        has_soft_ones_ && !is_smooth(side.sums) && !side.is_smooth_in_any_order() && !are_sums_nodal_ &&
        !side.has_more_than_noise() &&
        (std::ranges::any_of(other.found.kinds,
                             [](LineSums::Kind kind) { return kind >= LineSums::rounding; }) ||
         other.median_share() > 10 * side.median_share());
    const Wide noise = may_be_noise ? side.reach_of_noise() : -1;
    Wide largest = 0;
    bool has_support = false;
    for (Index k = 0; const auto& [i, drawn] : side.is_drawn) {
      const LineSums::Kind kind = side.found.kinds[k++];
      const bool is_error =
          kind == LineSums::rounding || (kind != LineSums::zero && side.scaled_sum(i) <= noise);
      if (is_error) largest = std::max(largest, side.scaled_sum(i));
      has_support |= !is_error && kind != LineSums::zero;
    }
    decltype(widened(E())) stiffness = 0;
    Wide variance = 0;
    for (Index i = 0; i < n_; ++i) {
      if (side.scaled_sum(i) > 1.01 * largest) continue;
      const auto spring = widened(conjugate(motions_.load[i]) * motions_.softest[i]) *
                          (rows_.scales[i] * side.sums[i] * columns_.scales[i]);
      stiffness += spring, variance += std::norm(spring);
    }
    const Wide by_chance = has_soft_ones_ ? 2 * std::sqrt(variance) : 0;
    const double enough = may_be_noise ? 0.1 : 0.5;  // with noise, no support is in a line that moves
    if (largest == 0 || (has_support && (std::abs(stiffness) + by_chance) * motions_.compliances[0] < enough))
      return {};
    return double(largest);
  }

  // As a coefficient of a differential equation is.
  static bool is_smooth(const auto& whole_sums) {
    std::vector<Wide> sums;
    for (const auto sum : whole_sums)
      sums.push_back(std::abs(std::real(sum)) >= std::abs(std::imag(sum)) ? std::real(sum) : std::imag(sum));
    Index changes = 0;
    for (std::size_t i = 1; i < sums.size(); ++i) changes += (sums[i] < 0) != (sums[i - 1] < 0);
    const Index below = std::ranges::count_if(sums, [](Wide sum) { return sum < 0; });
    return 4 * changes < std::min(below, std::ssize(sums) - below);
  }

  double compliance_under(const Vector<E>& load) const {
    Refinement<E> motion({.c = load, .y = Vector<E>(n_)}, Goal{&Errors::relative_residual, 1e-3, 1e-2});
    Refinement<E>::refine(tools_, {&motion, 1});
    return norm2<E>(motion.trial().y) / norm2<E>(motion.trial().c);
  }

  // It may have stiffened the softest motion, or softened it.
  bool moves_x(double stiffness) const {
    if (stiffness * compliance_ < kWorthMeasuring * kUndetermined) return false;
    return stiffness * (system_.low_precision() ? compliance_under(motions_.load) : motions_.compliance) >=
           kUndetermined;
  }

  // A gap among the motions suggests a free one, unless it is a cantilever's and its numbers are exact.
  // Without a gap, the forces must show their rounding.
  std::optional<double> held_by_rounded_forces() const {
    if (!columns_.found.look_shortened) return {};
    if (!may_be_slender(motions_)) return has_gap_ ? held_by_last_digits() : std::nullopt;
    NearMisses misses;
    std::vector<Wide> variances(motions_.next.size()), weights(variances);
    std::array<CommonMiss, kRealsIn<E>> common;
    system_.compute([&] {
      for (Index k = 0; const auto& [j, drawn] : columns_.is_drawn) {
        for (Index part = 0; part < kRealsIn<E>; ++part) {
          std::vector<NearMisses::Term> terms = columns_.terms(k, part);
          for (std::size_t m = 0; m < variances.size(); ++m) {
            const auto& [load, motion, compliance] = motions_.next[m];
            for (const auto& [i, value, unit] : terms)
              variances[m] += std::norm(unit * rows_.scales[i] * columns_.scales[j]) / 12 *
                              std::norm(load[i] * motion[j]);
            weights[m] += std::norm(motion[j]) / kRealsIn<E>;
          }
          const Wide miss = misses.add(std::move(terms), j) * rows_.scales[j] * columns_.scales[j];
          common[part].add(miss, rows_.motion[j] * columns_.motion[j]);
        }
        ++k;
      }
    });
    const bool is_cantilever = misses.are_ruled_out() && !has_wide_gap();
    if (has_gap_ ? is_cantilever : !misses.show_rounding()) return {};
    const double springs = std::max(common.front().stiffness(), common.back().stiffness());
    if (misses.show_rounding() && moves_x(springs)) return springs;
    // Bending may be softer still than the free motion.
    for (std::size_t m = 0; m < variances.size() && misses.show_rounding(); ++m) {
      const double stiffness = 2 * kDeviations * double(std::sqrt(variances[m] / weights[m]));
      const double share = stiffness * motions_.next[m].compliance;
      // Rough factors hold it by their own errors.
      if (share >= 1 || (system_.rough && share >= kWorthMeasuring &&
                         stiffness * compliance_under(motions_.next[m].load) >= 1))
        return stiffness;
    }
    return misses.show_rounding() ? held_by_last_digits() : unless_round(held_by_last_digits());
  }

  bool has_wide_gap() const {
    const auto is_wider = [](double softer, double next) { return softer > kGapOfCantilever * next; };
    return std::ranges::adjacent_find(motions_.compliances, is_wider) != motions_.compliances.end();
  }

  // A beam's round data pass for a print of one or two digits. But such errors would have left it as stiff as
  // a chain, or have cancelled in one motion only.
  std::optional<double> unless_round(std::optional<double> stiffness) const {
    const bool is_round = stiffness > kOfRoundData && may_be_slender(motions_) && !has_wide_gap() &&
                          std::min(1., *stiffness) * motions_.compliances[0] > double(n_ * n_);
    return is_round ? std::nullopt : stiffness;
  }

  // This serves motions of any shape, such as a turn about the only support.
  std::optional<double> held_by_last_digits() const {
    std::vector<double> deviations;
    const double peak = std::ranges::max(rows_.motion);
    double most = 0, weights = 0;
    std::array<E, kShortenings.size()> means{};
    system_.compute([&] {
      for (Index k = -1; const auto& [j, drawn] : columns_.is_drawn) {
        const std::span<const double> numbers = columns_.numbers(++k);
        double variance = 0;
        for (Index at = 0; at < std::ssize(numbers); ++at) {
          if (!std::isnormal(numbers[at])) continue;
          const Index i = at / kRealsIn<E>;
          const Index line = k + at % kRealsIn<E> * columns_.entries.cols;
          const double unit =
              double(columns_.last_unit(line, numbers[at]) * rows_.scales[i] * columns_.scales[j]);
          E part = 0;
          as_reals(std::span(&part, 1))[at % kRealsIn<E>] = unit;
          const double felt = unit * rows_.motion[i] / peak;
          most += felt / 2, variance += felt * felt / 12;
          for (const Shortening way : kShortenings)
            means[int(way)] +=
                mean_error(way, numbers[at]) * part * conjugate(motions_.load[i]) * motions_.softest[j];
        }
        deviations.push_back(std::sqrt(variance)), weights += std::norm(motions_.softest[j]);
      }
    });
    const double count = double(deviations.size());
    // The errors of different columns mostly cancel, but a mesh may have symmetries that so few do not show.
    const double left = has_twins() ? 1 : std::clamp(2 * peak, 0.1, 1.);
    const double by_chance =
        std::min(most, kDeviations * left * std::reduce(deviations.begin(), deviations.end())) / count;
    for (const E sum : means) {
      // What is cut off adds up. Coarse cuts would leave a sound model stiffer than this one is.
      const double mean = modulus(sum) / weights;
      const bool is_too_soft = mean > 1e-4 && (mean / 2 - by_chance) * motions_.compliance > 1;
      if (!is_too_soft && (1.5 * mean + by_chance) * compliance_ >= 1) return mean + by_chance;
    }
    return {};
  }

  // Most rows' or columns', exactly. Noise in the entries would have spoilt that.
  bool sums_vanish() const {
    const std::vector<LineSums::Kind>& kinds = columns_.found.kinds;
    return 4 * vanishing_rows_ >= 3 * n_ ||
           4 * std::ranges::count(kinds, LineSums::zero) >= 3 * std::ssize(kinds);
  }

  // Where nearly all entries equal their mirror images to a few digits, the rest shows their noise. This too
  // serves motions of any shape.
  std::optional<double> held_by_asymmetry() const {
    constexpr std::size_t kFewestPairs = 10;
    std::vector<double> shares;
    double largest = 0;
    for (Index k = 0; const auto& [j, drawn] : columns_.is_drawn) {
      for (Index l = 0; const auto& [i, also_drawn] : columns_.is_drawn) {
        const E one = columns_.entries(i, k), other = columns_.entries(j, l++);
        if (i >= j || one == E(0)) continue;
        shares.push_back(modulus(one - other) / modulus(one));
        if (one != other) largest = std::max(largest, modulus(one));
      }
      ++k;
    }
    const auto is_true = [](double share) { return !(share < kMostAsymmetry); };
    if (shares.size() < kFewestPairs || 5 * std::ranges::count_if(shares, is_true) > std::ssize(shares))
      return {};
    const double noise = median(shares);
    Wide variance = 0;
    system_.compute([&] {
      for (Index k = 0; const auto& [j, drawn] : columns_.is_drawn) {
        // A penalty is exact.
        for (Index i = 0; i < n_; ++i)
          variance += std::norm(std::min(modulus(columns_.entries(i, k)), 100 * largest) * rows_.scales[i] *
                                columns_.scales[j] * rows_.motion[i]) *
                      std::norm(columns_.motion[j]);
        ++k;
      }
    });
    double weights = 0;
    for (const auto& [j, drawn] : columns_.is_drawn) weights += std::norm(columns_.motion[j]);
    const bool holds =
        noise > 10 * kEpsilon && kDeviations * noise * std::sqrt(variance / weights) * compliance_ >= 0.5;
    return holds ? std::optional(noise) : std::nullopt;
  }

  // Whether two of the columns differ only in their order.
  bool has_twins() const {
    std::vector<Wide> squares(columns_.entries.cols);
    for (Index k = 0; k < columns_.entries.cols; ++k) {
      for (const Wide number : columns_.numbers(k)) squares[k] += number * number;
    }
    std::ranges::sort(squares);
    return std::ranges::adjacent_find(squares, [](Wide a, Wide b) { return b - a <= 1e-15 * b; }) !=
           squares.end();
  }

  const Tools<E>& tools_;
  const RemoteSystem<E>& system_;
  const SoftMotions<E>& motions_;
  const double compliance_;
  const Index n_ = system_.n();
  const bool has_gap_ = motions_.stand_apart && n_ >= kLeastOrderForGaps;
  const bool has_soft_ones_ = has_gap_ || may_be_of_many_bodies(motions_);
  Index vanishing_rows_ = 0;
  bool are_sums_nodal_ = false;
  Side<E> rows_{motions_.load, system_.scaling.row_exponents, system_.seed};
  Side<E> columns_{motions_.softest, system_.scaling.col_exponents, system_.seed};
};

}  // namespace

template <Entry E>
std::optional<RoundedBody> find_rounded_body(const Tools<E>& tools, const InverseNorms& inverse) {
  const RemoteSystem<E>& system = tools.system;
  const Scrutiny scrutiny = system.entry_errors.scrutiny;
  if (scrutiny == Scrutiny::none || system.n() < kLeastOrder ||
      system.scaling.norm1 * inverse.scaled < kLeastCondition ||
      (scrutiny == Scrutiny::usual && inverse.scaled < kLeastSoftness * std::sqrt(system.n())))
    return {};
  const SoftMotions<E> motions =
      soft_motions(tools.corrector.sharpened(), inverse.scaled / std::sqrt(system.n()));
  const bool may_translate = motions.include_translation || motions.compliances.back() >= kLeastCondition;
  if (!motions.stand_apart && !may_be_of_many_bodies(motions) && !may_be_slender(motions) &&
      !(scrutiny == Scrutiny::short_numbers ? may_translate : motions.include_translation))
    return {};
  const std::optional<double> rounding = Inspection<E>(tools, motions, inverse).run();
  if (!rounding) return {};
  return RoundedBody{*rounding, describe_null_vector<E>(motions.softest)};
}

#define INSTANTIATE(E) \
  template std::optional<RoundedBody> find_rounded_body(const Tools<E>&, const InverseNorms&);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
