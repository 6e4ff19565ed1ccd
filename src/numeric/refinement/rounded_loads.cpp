#include "numeric/refinement/rounded_loads.hpp"

#include <set>

#include "core/digits.hpp"
#include "core/probe.hpp"
#include "numeric/last_digits.hpp"
#include "numeric/refinement/null_vector.hpp"

namespace farsolve::numeric {
namespace {

constexpr std::size_t kSampled = 256;
constexpr double kDeviations = 3;
constexpr int kMostRoundDigits = 6;
constexpr double kRound = 1e-4;  // of a unit in the last of them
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

Formats formats_of_computed(std::span<const double> loads) {
  std::vector<double> sample = sample_of(loads);
  Digits digits;
  digits.add(sample);
  if (digits.rounding_of_loads() == 0 && !went_through_float32(sample)) sample.clear();
  for (double& number : sample) number = std::abs(number);
  std::ranges::sort(sample);
  return Formats({sample.begin(), std::ranges::unique(sample).begin()});
}

template <Entry E>
class Inspection {
 public:
  Inspection(const Tools<E>& tools, const InverseNorms& inverse, std::span<const Candidate<E>> candidates)
      : tools_(tools), found_(candidates.size()) {
    system_.compute([&] {
      for (std::size_t k = 0; k < candidates.size(); ++k) {
        Suspect suspect{&found_[k], deviations_of(*candidates[k].trial, found_[k].rounding)};
        if (found_[k].rounding <= system_.entry_errors.of_rhs) continue;
        for (const Candidate<E>& part : candidates) {
          if (part.rhs == candidates[k].rhs) suspect.parts.push_back(part.trial);
        }
        const Wide bound = 2 * suspect.deviations.unit *
                           std::max(inverse.scaled / size_of(suspect, nullptr),
                                    inverse.weighted / size_of(suspect, &system_.scaling));
        if (!(bound <= warning_level({.of_rhs = found_[k].rounding})))
          suspects_.push_back(std::move(suspect));
      }
    });
  }

  std::vector<RoundedLoad> run() {
    if (suspects_.empty()) return found_;
    probe("numeric.measured_rounded_loads");
    measure(nullptr), measure(&system_.scaling);
    return found_;
  }

 private:
  struct Suspect {
    RoundedLoad* found;
    Trial<E> deviations;
    std::vector<const Trial<E>*> parts = {};  // of its x
  };

  // So many standard deviations of each load's rounding error.
  Trial<E> deviations_of(const Trial<E>& trial, double& rounding) const {
    Vector<E> b(n_);
    for (Index i = 0; i < n_; ++i)
      b[i] = E(widened(trial.c[i]) * (trial.unit * wide_power_of_two(-system_.scaling.row_exponents[i])));
    const std::span<double> numbers = as_reals(std::span(b));
    if (!looks_rounded(numbers)) return {};
    const Formats formats = formats_of_computed(numbers);
    if (formats.empty()) return {};
    double largest = 0, coarsest = 0;
    for (double& number : numbers) {
      const double unit = std::isnormal(number) ? formats.last_digit_of(std::abs(number)).unit : 0;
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
    system_.compute([&] {
      const Vector<E> shares = random_vector<E>(n_, system_.seed);
      for (Index k = 0; k < loads.cols; ++k) {
        for (Index i = 0; i < n_; ++i) loads(i, k) = suspects_[k].deviations.c[i] * shares[i];
      }
    });
    const Matrix<E> moved = solve(Op::plain, loads);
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
  std::vector<RoundedLoad> found_;
  std::vector<Suspect> suspects_;
};

}  // namespace

template <Entry E>
std::vector<RoundedLoad> judge_rounded_loads(const Tools<E>& tools, const InverseNorms& inverse,
                                             std::span<const Candidate<E>> candidates) {
  if (tools.system.entry_errors.rhs_is_vouched_for) return {};
  return Inspection<E>(tools, inverse, candidates).run();
}

#define INSTANTIATE(E)                                                                        \
  template std::vector<RoundedLoad> judge_rounded_loads(const Tools<E>&, const InverseNorms&, \
                                                        std::span<const Candidate<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
