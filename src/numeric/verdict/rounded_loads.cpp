#include "numeric/verdict/rounded_loads.hpp"

#include <charconv>
#include <set>

#include "core/digits.hpp"
#include "core/probe.hpp"
#include "numeric/common_factor.hpp"
#include "numeric/former_singles.hpp"
#include "numeric/last_digits.hpp"
#include "numeric/verdict/null_vector.hpp"

namespace farsolve::numeric {
namespace {

constexpr std::size_t kSampled = 256;
constexpr double kDeviations = 3;
constexpr Index kDraws = 4;  // of random errors, since one may hardly excite the weakest motion
constexpr int kMostRoundDigits = 6;
constexpr double kRound = 1e-4;  // of a unit in the last of them
constexpr double kSingleRounding = 0x1p-24;
// Twice that of each number, since random draws find both the rows' errors and the row that feels them most.
constexpr double kSingleDeviation = 2 * 0.43 * kSingleRounding;
constexpr Index kSampledColumns = 16;
constexpr std::size_t kEnoughSingles = 8, kShortestRamp = 4;
constexpr Goal kRoughly{&Errors::relative_residual, 1e-3, 1e-2};

// Some stretches, since a ramp shows only in neighbours.
std::vector<double> sample_of(std::span<const double> numbers) {
  std::vector<double> nonzero, sample;
  std::ranges::copy_if(numbers, std::back_inserter(nonzero), [](double x) { return std::isnormal(x); });
  if (nonzero.size() <= kSampled) return nonzero;
  for (std::size_t quarter = 0; quarter < 4; ++quarter)
    std::copy_n(&nonzero[quarter * (nonzero.size() / 4)], kSampled / 4, std::back_inserter(sample));
  return sample;
}

// Of typed numbers and ramps too, which float32 cannot hold.
bool went_through_float32(std::span<const double> sample) {
  const auto is_single = [](double x) { return std::countr_zero(std::bit_cast<std::uint64_t>(x)) >= 29; };
  const auto fills_one = [&](double x) {
    return is_single(x) && std::countr_zero(std::bit_cast<std::uint64_t>(x)) < 32 &&
           (x != std::floor(x) || std::abs(x) > 0x1p24);
  };
  return 10 * std::ranges::count_if(sample, is_single) >= 9 * std::ssize(sample) &&
         4 * std::ranges::count_if(sample, fills_one) > std::ssize(sample);
}

double rounded_to(int digits, double number) {
  char text[32];
  std::from_chars(text,
                  std::to_chars(text, std::end(text), number, std::chars_format::scientific, digits - 1).ptr,
                  number);
  return number;
}

// A matrix may repeat a few numbers, and exact ones such as 10¹⁰ fill a float32 too.
bool are_computed_singles(std::span<const double> sample) {
  std::set<double> long_ones;
  for (const double number : sample) {
    if (rounded_to(6, number) != number) long_ones.insert(std::scalbn(std::abs(number), -std::ilogb(number)));
  }
  return long_ones.size() >= kEnoughSingles && went_through_float32(sample);
}

std::vector<double> magnitudes_of(std::vector<double> sample) {
  for (double& number : sample) number = std::abs(number);
  std::ranges::sort(sample);
  return {sample.begin(), std::ranges::unique(sample).begin()};
}

bool are_computed_decimals(std::span<const double> sample) {
  Digits digits;
  digits.add(sample);
  return digits.rounding_of_loads() > 0;
}

// On an even grid, its exact values are multiples of one number too.
bool follow_a_polynomial(std::span<const double> sample) {
  constexpr std::array kFifthDifference{1., -5., 10., -10., 5., -1.};
  Index all = 0, vanishing = 0;
  for (; sample.size() >= kFifthDifference.size(); sample = sample.subspan(1), ++all) {
    double sum = 0, terms = 0;
    for (std::size_t k = 0; k < kFifthDifference.size(); ++k)
      sum += kFifthDifference[k] * sample[k], terms += std::abs(kFifthDifference[k] * sample[k]);
    vanishing += std::abs(sum) <= 1e-14 * terms;
  }
  return 3 * vanishing > all;
}

// As the last load of LAPACK's condition estimator is. Rounding would have made its steps uneven.
bool is_alternating_ramp(std::span<const double> loads) {
  std::vector<double> ramp;
  for (const double load : loads) {
    if (load != 0) ramp.push_back(ramp.size() % 2 ? -load : load);
  }
  for (std::size_t k = 2; k < ramp.size(); ++k) {
    if (!(std::abs(ramp[k] - 2 * ramp[k - 1] + ramp[k - 2]) <= 1e-14 * std::abs(ramp[k]))) return false;
  }
  return ramp.size() >= kShortestRamp && ramp.front() != ramp.back();
}

// A few singles do not show their common factor. So powers of ten are tried, and zero means none of them.
double power_of_ten_beside_singles(std::span<const double> sample) {
  if (sample.size() < kEnoughSingles) return 0;
  for (const double power : {1e-9, 1e-6, 1e-3, 1e-2, 1e-1, 1e1, 1e2, 1e3, 1e6, 1e9}) {
    const auto fits = [&](double x) {
      return std::abs(float(x / power) * power - x) <= 4 * kEpsilon * std::abs(x);
    };
    if (std::ranges::all_of(sample, fits) && are_computed_singles(without_factor(sample, power)))
      return power;
  }
  return 0;
}

// Computed loads were rounded to these formats, and then multiplied by the factor.
struct Origin {
  Formats formats{std::span<const double>()};
  double factor = 1;
  double noise = kEpsilon;    // that they have got since
  bool were_singles = false;  // in place of the formats, since that noise may be far more

  bool empty() const { return formats.empty() && !were_singles; }
  double unit_of(double magnitude) const {
    if (were_singles) return unit_of_former_single(magnitude / factor) * factor;
    const double earlier = without_factor(magnitude, factor, noise);
    return std::isnormal(earlier) ? formats.last_digit_of(earlier).unit * factor : 0;
  }
};

bool are_whole_or_halved(std::span<const double> sample, double unit) {
  return std::ranges::all_of(sample, [](double x) { return x == std::floor(x); }) ||
         (unit > 0 && is_power_of(2, unit) && unit < 0.75);
}

// Where only some of the loads were rounded, or all were printed after a change of units.
Origin hidden_origin_of(std::vector<double> sample) {
  const std::vector<double> magnitudes = magnitudes_of(sample);
  if (follow_a_polynomial(sample)) return {};
  if (const double factor = factor_of_former_singles(magnitudes); factor > 0)
    return {.factor = factor, .were_singles = true};
  for (const double noise : {kEpsilon, kNoiseOfText}) {
    const double unit = common_factor(magnitudes, noise), factor = unit * 1e12;
    if (are_whole_or_halved(sample, unit)) return {};
    if (!std::isnormal(factor)) continue;
    const std::vector<double> earlier = without_factor(sample, factor, noise);
    if (are_computed_decimals(earlier)) return {Formats(magnitudes_of(earlier)), factor, noise};
  }
  const std::size_t long_ones = std::erase_if(sample, [](double x) { return rounded_to(10, x) != x; });
  if (long_ones > 0 && sample.size() >= long_ones && are_computed_decimals(sample))
    return {Formats(magnitudes_of(sample))};
  return {};
}

Origin plain_origin_of(std::span<const double> loads) {
  const std::vector<double> sample = sample_of(loads), magnitudes = magnitudes_of(sample);
  if (looks_rounded(loads) && (are_computed_decimals(sample) || went_through_float32(sample)))
    return {Formats(magnitudes)};
  if (const double power = power_of_ten_beside_singles(magnitudes); power > 0 && !follow_a_polynomial(sample))
    return {Formats(magnitudes_of(without_factor(sample, power))), power};
  const double unit = common_factor(magnitudes);
  if (are_whole_or_halved(sample, unit) || follow_a_polynomial(sample)) return {};
  Origin coarsest;
  double coarsest_unit = 0;
  // The powers keep them from being whole. A power of ten leaves only noise, which any other removes.
  for (const auto& [factor, were_rounded] : {std::pair(unit * 0x1p40, &went_through_float32),
                                             {unit * 1e12, &are_computed_decimals},
                                             {1e12, &are_computed_decimals}}) {
    if (!std::isnormal(factor)) continue;
    const std::vector<double> earlier = sample_of(without_factor(sample, factor));
    if (!were_rounded(earlier)) continue;
    const std::vector<double> sorted = magnitudes_of(earlier);
    const Formats formats(sorted);
    if (const double last = formats.last_digit_of(sorted.back()).unit * factor; last > coarsest_unit)
      coarsest = {formats, factor}, coarsest_unit = last;
  }
  return coarsest;
}

Origin origin_of(std::span<const double> loads) {
  const std::vector<double> sample = sample_of(loads);
  const Origin plain = plain_origin_of(loads), hidden = hidden_origin_of(sample);
  const auto is_far_coarser = [&](double x) {
    return hidden.unit_of(std::abs(x)) > 10 * plain.unit_of(std::abs(x));
  };
  return 3 * std::ranges::count_if(sample, is_far_coarser) >= std::ssize(sample) ? hidden : plain;
}

template <Entry E>
class Inspection {
 public:
  Inspection(const Tools<E>& tools, const InverseNorms& inverse, std::span<const Candidate<E>> candidates)
      : tools_(tools), inverse_(inverse), candidates_(candidates), found_(candidates.size()) {}

  std::vector<RoundedLoad> of_loads() {
    system_.compute([&] {
      for (std::size_t k = 0; k < candidates_.size(); ++k) {
        Suspect suspect = suspect_for(k);
        suspect.deviations = deviations_of(*suspect.trial, found_[k].rounding);
        if (found_[k].rounding <= system_.entry_errors.of_rhs) continue;
        if (!(most_change(suspect, 2 * suspect.deviations.unit) <=
              warning_level({.of_rhs = found_[k].rounding})))
          suspects_.push_back(std::move(suspect));
      }
    });
    return run();
  }

  std::vector<RoundedLoad> of_matrix() {
    system_.compute([&] {
      for (std::size_t k = 0; k < candidates_.size(); ++k) {
        const Wide terms = candidates_[k].errors.largest_terms * candidates_[k].trial->unit;
        if (most_change(suspect_for(k), kDeviations * kSingleDeviation * terms) >= kUndetermined)
          suspects_.push_back(suspect_for(k));
      }
    });
    if (suspects_.empty() || !matrix_went_through_float32()) return {};
    find_deviations_of_products();
    return run();
  }

 private:
  struct Suspect {
    RoundedLoad* found;
    const Trial<E>* trial;
    Trial<E> deviations = {};
    std::vector<const Trial<E>*> parts = {};  // of its x
  };

  std::vector<RoundedLoad> run() {
    if (suspects_.empty()) return found_;
    probe("numeric.measured_rounded_loads");
    measure(nullptr), measure(&system_.scaling);
    return found_;
  }

  Suspect suspect_for(std::size_t k) {
    Suspect suspect{&found_[k], candidates_[k].trial};
    for (const Candidate<E>& part : candidates_) {
      if (part.rhs == candidates_[k].rhs) suspect.parts.push_back(part.trial);
    }
    return suspect;
  }

  Wide most_change(const Suspect& suspect, Wide load) const {
    return load * std::max(inverse_.scaled / size_of(suspect, nullptr),
                           inverse_.weighted / size_of(suspect, &system_.scaling));
  }

  // A product with a unit vector is exact, and so are the scales.
  bool matrix_went_through_float32() {
    const auto units = Matrix<E>::zeros(n_, std::min(n_, kSampledColumns));
    for (Index k = 0; k < units.cols; ++k) units(k * n_ / units.cols, k) = 1;
    columns_ = system_.multiply(units, Summation::working).signed_sum;
    bool found = false;
    system_.compute([&] {
      const std::vector<double> sample = entries_that([](Index, E) { return true; });
      found = are_computed_singles(sample);
      if (!found) hiding_factor_ = factor_of_former_singles(magnitudes_of(sample));
    });
    return found || hiding_factor_ > 0;
  }

  // Those of the sampled entries that count, given their row and what its scale makes of them.
  std::vector<double> entries_that(const auto& counts) const {
    std::vector<double> sample;
    Vector<E> column(n_);
    for (Index k = 0; k < columns_.cols; ++k) {
      for (Index i = 0; i < n_; ++i) {
        const E entry = counts(i, columns_(i, k)) ? columns_(i, k) : 0;
        column[i] = E(widened(entry) * wide_power_of_two(-system_.scaling.row_exponents[i]));
      }
      std::ranges::copy(sample_of(as_reals(std::span(column))), std::back_inserter(sample));
    }
    return sample;
  }

  // Where only some were float32's, a row may show that it is none of them.
  void leave_out_exact_rows(Vector<E>& roots) const {
    for (Index i = 0; hiding_factor_ > 0 && i < n_; ++i) {
      Index all = 0, singles = 0;
      for (Index k = 0; k < columns_.cols; ++k) {
        E entry = E(widened(columns_(i, k)) * wide_power_of_two(-system_.scaling.row_exponents[i]));
        for (const double number : as_reals(std::span(&entry, 1)))
          all += number != 0, singles += unit_of_former_single(std::abs(number) / hiding_factor_) > 0;
      }
      if (all > 1 && 5 * singles < all) roots[i] = 0;
    }
  }

  // They may have been added later, in float64. So no row counts for far more than the usual ones, unless the
  // large entries of such rows are float32's too, as in other units.
  void leave_out_penalties(Vector<E>& roots) const {
    const std::vector<int>& exponents = system_.scaling.row_exponents;
    std::vector<Wide> sizes;
    for (Index i = 0; i < n_; ++i) {
      if (modulus(roots[i]) > 0) sizes.push_back(modulus(roots[i]) * wide_power_of_two(-exponents[i]));
    }
    if (sizes.empty()) return;
    std::ranges::sort(sizes);
    const auto most = [&](Index i) {
      return 100 * sizes[sizes.size() / 3] * wide_power_of_two(exponents[i]);
    };
    const std::vector<double> large =
        entries_that([&](Index i, E entry) { return modulus(roots[i]) > most(i) && modulus(entry) > 0.01; });
    if (are_computed_singles(large) || factor_of_former_singles(magnitudes_of(large)) > 0) return;
    for (Index i = 0; i < n_; ++i) roots[i] = double(std::min<Wide>(modulus(roots[i]), most(i)));
  }

  // A row's error goes with the root of the sum of its terms' squares. Their sum with random signs is about
  // that, and the sum of their moduli is at most √n times as much.
  void find_deviations_of_products() {
    const Matrix<E> x(n_, std::ssize(suspects_));
    const std::vector<int>& exponents = system_.scaling.col_exponents;
    const int excess = std::max(0, std::ranges::max(exponents) - 900);  // that might overflow
    system_.compute([&] {
      const Vector<E> shares = random_vector<E>(n_, system_.seed + 1);
      for (Index k = 0; k < x.cols; ++k) {
        for (Index j = 0; j < n_; ++j)
          x(j, k) = E(widened(suspects_[k].trial->y[j] * sign(shares[j])) *
                      wide_power_of_two(exponents[j] - excess));
      }
    });
    const Products<E> products = system_.multiply(x, Summation::working);
    system_.compute([&] {
      for (Index k = 0; k < x.cols; ++k) {
        Vector<E> roots(n_);
        for (Index i = 0; i < n_; ++i)
          roots[i] =
              std::max(modulus(products.signed_sum(i, k)), products.absolute_sum(i, k) / std::sqrt(n_));
        leave_out_penalties(roots), leave_out_exact_rows(roots);
        const double largest = max_abs<E>({roots.data(), n_, 1, n_});
        for (E& root : roots) root = largest > 0 ? root / largest : 1;
        suspects_[k].found->rounding = kSingleRounding;
        suspects_[k].deviations = {.c = std::move(roots),
                                   .unit = suspects_[k].trial->unit * wide_power_of_two(excess) * largest *
                                           kDeviations * kSingleDeviation,
                                   .y = Vector<E>(n_)};
      }
    });
  }

  // So many standard deviations of each load's rounding error.
  Trial<E> deviations_of(const Trial<E>& trial, double& rounding) const {
    Vector<E> b(n_);
    for (Index i = 0; i < n_; ++i)
      b[i] = E(widened(trial.c[i]) * (trial.unit * wide_power_of_two(-system_.scaling.row_exponents[i])));
    const std::span<double> numbers = as_reals(std::span(b));
    if (!may_be_rounded_loads(numbers) || is_alternating_ramp(numbers)) return {};
    const Origin origin = origin_of(numbers);
    if (origin.empty()) return {};
    double largest = 0, coarsest = 0;
    for (double& number : numbers) {
      const double unit = origin.unit_of(std::abs(number));
      largest = std::max(largest, std::abs(number)), coarsest = std::max(coarsest, unit);
      number = unit * (kDeviations / std::sqrt(12.));
    }
    if (!std::isnormal(coarsest)) return {};
    rounding = coarsest / 2 / largest;
    return tools_.gate.scale(b);
  }

  Wide size_of(const Trial<E>& trial, const Scaling* weights) const {
    const Index j = heaviest_rows<E>({trial.y.data(), n_, 1, n_}, 1, weights)[0];
    return modulus(trial.y[j]) * trial.unit * wide_power_of_two(weights ? weights->weight_exponent(j) : 0);
  }
  Wide size_of(const Suspect& suspect, const Scaling* weights) const {
    return std::max(size_of(*suspect.parts.front(), weights), size_of(*suspect.parts.back(), weights));
  }

  // Of S⁻¹, conjugated: the one that random errors move most.
  Matrix<E> most_sensitive_rows(const Scaling* weights) const {
    const auto solve = tools_.corrector.sharpened().solve;
    const Matrix<E> loads(n_, std::ssize(suspects_)), units = Matrix<E>::zeros(n_, loads.cols);
    const Matrix<E> moved = Matrix<E>::zeros(n_, loads.cols);
    for (Index draw = 0; draw < kDraws; ++draw) {
      system_.compute([&] {
        const Vector<E> shares = random_vector<E>(n_, system_.seed + draw);
        for (Index k = 0; k < loads.cols; ++k) {
          for (Index i = 0; i < n_; ++i) loads(i, k) = suspects_[k].deviations.c[i] * shares[i];
        }
      });
      const Matrix<E> y = solve(Op::plain, loads);
      system_.compute([&] {
        for (Index k = 0; k < loads.cols; ++k) {
          for (Index j = 0; j < n_; ++j) moved(j, k) += modulus(y(j, k));
        }
      });
    }
    system_.compute([&] {
      for (Index k = 0; k < loads.cols; ++k)
        units(heaviest_rows<E>(moved.col_range(k, k + 1), 1, weights)[0], k) = 1;
    });
    return solve(Op::adjoint, units);
  }

  // With these shares, the row's terms add up to the root of the sum of their squares.
  Trial<E> typical_errors(Trial<E> errors, const E* row) const {
    Vector<E> shares(n_);
    for (Index i = 0; i < n_; ++i) errors.c[i] *= shares[i] = row[i] * errors.c[i];
    const double largest = max_abs<E>({errors.c.data(), n_, 1, n_});
    if (!std::isnormal(largest)) return {.c = Vector<E>(n_, 1), .unit = 0, .y = errors.y};
    for (E& entry : errors.c) entry /= largest;
    errors.unit *= largest / norm2<E>(shares);
    return errors;
  }

  void measure(const Scaling* weights) {
    const Matrix<E> rows = most_sensitive_rows(weights);
    std::vector<Refinement<E>> batch;
    system_.compute([&] {
      for (Index k = 0; k < rows.cols; ++k)
        batch.emplace_back(typical_errors(suspects_[k].deviations, rows.column(k)), kRoughly);
    });
    Refinement<E>::refine(tools_, batch);
    system_.compute([&] {
      for (std::size_t k = 0; k < batch.size(); ++k) {
        RoundedLoad& found = *suspects_[k].found;
        found.is_measured &= !system_.low_precision() || batch[k].tolerable();
        const Wide change = size_of(batch[k].trial(), weights) / size_of(suspects_[k], weights);
        if (change <= found.change || is_round(*suspects_[k].parts[0])) continue;
        found.change = double(std::min<Wide>(worst<Wide>(0, change), 1e300));
        found.moving = describe_null_vector<E>(batch[k].trial().y);
      }
    });
  }

  // Rounding that matters would leave no x of few digits. Then b is the exact product of short numbers.
  bool is_round(Trial<E> trial) const {
    Vector<E> x(n_);
    tools_.gate.unscale(trial, x);
    const std::span<double> numbers = as_reals(std::span(x));
    double unit = std::pow(10., std::floor(std::log10(max_abs<E>({x.data(), n_, 1, n_}))));
    for (int digits = 1; digits <= kMostRoundDigits; ++digits, unit /= 10) {
      std::set<double> multiples;
      double off = 0;
      for (auto number = numbers.begin(); number != numbers.end() && off < kRound; ++number) {
        off = worst(off, std::abs(std::remainder(*number, unit)) / unit);
        if (multiples.size() < 2 && std::abs(*number) > unit / 2)
          multiples.insert(std::round(std::abs(*number) / unit));
      }
      // A single size is round by chance more often.
      if (off < (multiples.size() < 2 ? kRound / 10 : kRound)) return true;
    }
    return false;
  }

  const Tools<E>& tools_;
  const RemoteSystem<E>& system_ = tools_.system;
  const Index n_ = system_.n();
  const InverseNorms inverse_;
  const std::span<const Candidate<E>> candidates_;
  std::vector<RoundedLoad> found_;
  std::vector<Suspect> suspects_;
  Matrix<E> columns_;         // a few of R·A
  double hiding_factor_ = 0;  // of their float32, unless that shows plainly in nearly all
};

}  // namespace

bool may_be_rounded_loads(std::span<const double> loads) {
  if (looks_rounded(loads)) return true;
  const std::vector<double> magnitudes = magnitudes_of(sample_of(loads));
  return common_factor(magnitudes) > 0 || power_of_ten_beside_singles(magnitudes) > 0 ||
         !hidden_origin_of(sample_of(loads)).empty();
}

template <Entry E>
std::vector<RoundedLoad> judge_rounded_loads(const Tools<E>& tools, const InverseNorms& inverse,
                                             std::span<const Candidate<E>> candidates) {
  if (tools.system.entry_errors.rhs_is_vouched_for) return {};
  return Inspection<E>(tools, inverse, candidates).of_loads();
}

template <Entry E>
std::vector<RoundedLoad> judge_widened_matrix(const Tools<E>& tools, const InverseNorms& inverse,
                                              std::span<const Candidate<E>> candidates) {
  const EntryErrors& errors = tools.system.entry_errors;
  if (errors.scrutiny != Scrutiny::short_numbers || errors.of_matrix >= kSingleRounding) return {};
  return Inspection<E>(tools, inverse, candidates).of_matrix();
}

#define INSTANTIATE(E)                                                                         \
  template std::vector<RoundedLoad> judge_widened_matrix(const Tools<E>&, const InverseNorms&, \
                                                         std::span<const Candidate<E>>);       \
  template std::vector<RoundedLoad> judge_rounded_loads(const Tools<E>&, const InverseNorms&,  \
                                                        std::span<const Candidate<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
