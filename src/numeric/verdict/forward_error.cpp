// A change δy counts in two norms: ‖δy‖∞ / ‖y‖∞, and ‖W·δy‖∞ / ‖W·y‖∞, which is in the user's scales.
//
// The norms of the inverse bound both at no cost, but in SI units they can be ten orders too high. Where they
// would lead to a warning, two things are measured, each by refining S·δy = load like any right-hand side:
// - The error of y. The load is its residual in doubled precision, as in dgesvxx (Demmel et al., ACM TOMS 32,
//   2006), and y takes the corrections for as long as they shrink.
// - What errors in the entries can do: Skeel's |S⁻¹|·g, with g = e·(|S||y| + |c|). The load is g with the
// signs of
//   the row of S⁻¹ that feels it most.
#include "numeric/verdict/forward_error.hpp"

#include "core/probe.hpp"
#include "numeric/verdict/null_vector.hpp"

namespace farsolve::numeric {
namespace {

constexpr double kAmpleAccuracy = 1e-10;
constexpr Index kMostCorrections = 12, kMostInquiries = 4, kRowsTried = 3;
// The probe has shown that the factors get a correction right to within a quarter.
constexpr double kErrorPerCorrection = 2;
// Of a load. With more, low-precision factors have not solved for it.
constexpr double kMostResidual = 1e-3;
// Unless tight ones have made it backward stable, and what is left is the rounding of the solution.
constexpr double kMostAtFloor = 0.05;
// A smaller one cannot be measured normwise, so then each row is made as right as it can be.
constexpr double kLeastResidual = 1e-14;
// In its unmended scale, t₁ + t₂ = 0 can miss the rule of 1% by the last bit of a traction. After so good a
// correction, both round alike.
constexpr double kResidualForLastBits = 1e-8;
// The standard deviation of a rounding error is less than this share of ε.
constexpr double kRoundingDeviation = 0.25;

// Of the change for which a row was picked.
constexpr double kLeastBorneOut = 0.1;

enum Norm { kScaled, kWeighted };
using Norms = std::array<Wide, 2>;

double coarsest(const EntryErrors& errors) { return std::max(errors.of_matrix, errors.of_rhs); }
double narrowed(Wide x) {
  return double(std::min(worst<Wide>(0, x), Wide(std::numeric_limits<double>::max())));
}
double larger(const Norms& norms) { return narrowed(worst(norms[kScaled], norms[kWeighted])); }

template <Entry E>
Norms norms_of(const Scaling& scaling, const Vector<E>& y, Wide unit) {
  Norms norms{};
  for (Index j = 0; j < std::ssize(y); ++j) {
    const Wide size = modulus(y[j]) * unit;
    norms = {worst(norms[kScaled], size),
             worst(norms[kWeighted], size * wide_power_of_two(scaling.weight_exponent(j)))};
  }
  return norms;
}

template <Entry E>
class Inquiry {
 public:
  Inquiry(const Tools<E>& tools, const InverseNorms& inverse, std::span<Candidate<E>> candidates)
      : tools_(tools), inverse_(inverse), candidates_(candidates), found_(candidates.size()) {}

  std::vector<ForwardError> run() {
    system_.compute([&] { bound_by_norms(); });
    if (!doubts_.empty()) probe("numeric.measured_forward_error");
    for (Index round = 0; !doubts_.empty(); ++round) {
      measure();
      if (round == 0) ask_what_the_entries_can_do(kScaled), ask_what_the_entries_can_do(kWeighted);
      system_.compute([&] {
        for (Doubt& doubt : doubts_) ask_for_correction(doubt);
      });
      answer_questions();
      system_.compute([&] {
        for (Doubt& doubt : doubts_) doubt.is_settled = !correct(doubt, round);
        std::erase_if(doubts_, std::mem_fn(&Doubt::is_settled));
      });
    }
    return found_;
  }

  // Every figure is beside the size that y had at first. If that was mostly error, they are void.
  bool has_changed_a_size() const { return has_changed_a_size_; }

  double scaled_change_by_entries() {
    system_.compute([&] { bound_by_norms(); });
    if (doubts_.empty()) return 0;
    measure();
    ask_what_the_entries_can_do(kScaled);
    answer_questions();
    return found_.front().change;
  }

 private:
  struct Doubt {
    Candidate<E>* candidate;
    ForwardError* found;
    Norms size;   // of y
    Norms bound;  // on its change
    Measurement<E> measurement = {};
    Vector<E> correction = {}, best_y = {};
    double error = 0, last_error = kInfinity, best_error = kInfinity;
    bool is_settled = false;
  };

  // The row that seems to feel g most, and how far random shares of g seemed to move it.
  struct Pick {
    Index row = 0;
    double by_chance = 0;
  };

  // Solve for this load, and show the refinement to `take`.
  struct Question {
    Doubt* doubt;
    Trial<E> load;
    double residual;  // that would do, beside the load
    std::function<void(Refinement<E>&)> take;
  };

  Norms most_change(const Norms& size, Wide load) const {
    return {inverse_.scaled * load / size[kScaled], inverse_.weighted * load / size[kWeighted]};
  }

  Norms change_by(const Doubt& doubt, const Trial<E>& solved) const {
    const Norms change = norms_of(system_.scaling, solved.y, solved.unit);
    return {change[kScaled] / doubt.size[kScaled], change[kWeighted] / doubt.size[kWeighted]};
  }

  // By so much, the change that was solved for may be off.
  Norms unsolved(const Doubt& doubt, Refinement<E>& refined) const {
    const Errors& errors = refined.best().errors;
    return most_change(doubt.size,
                       (errors.largest_residual + kEpsilon * errors.largest_terms) * refined.trial().unit);
  }

  // That bound can be far too high as well. It is needed only if the factors have left a row short of full
  // accuracy.
  bool is_best_possible(const Refinement<E>& refined) const {
    return !system_.low_precision() || refined.best().errors.unguarded <= kLoadGoal.tolerable;
  }

  void bound_by_norms() {
    std::vector<Norms> sizes;
    for (std::size_t k = 0; k < candidates_.size(); ++k) {
      sizes.push_back(norms_of(system_.scaling, candidates_[k].trial->y, candidates_[k].trial->unit));
      if (k == 0 || candidates_[k - 1].rhs != candidates_[k].rhs) continue;
      for (const Norm norm : {kScaled, kWeighted})
        sizes[k][norm] = sizes[k - 1][norm] = std::max(sizes[k][norm], sizes[k - 1][norm]);
    }
    const double of_terms = std::max(kEpsilon, system_.entry_errors.of_matrix);
    const double of_c = 2 * std::max(0.0, system_.entry_errors.of_rhs - of_terms);  // ‖c‖∞ < 2
    for (std::size_t k = 0; k < candidates_.size(); ++k) {
      const auto& [trial, errors, rhs] = candidates_[k];
      const Norms size{sizes[k][kScaled] / trial->unit, sizes[k][kWeighted] / trial->unit};
      const Norms bound = most_change(size, errors.largest_residual + of_terms * errors.largest_terms + of_c);
      if (larger(bound) <= level_ && gate_.passes(errors)) {
        found_[k].estimate = found_[k].change = double(bound[kWeighted]);
      } else {
        doubts_.push_back({&candidates_[k], &found_[k], size, bound});
      }
    }
  }

  void measure() {
    std::vector<Trial<E>*> trials;
    for (const Doubt& doubt : doubts_) trials.push_back(doubt.candidate->trial);
    std::vector<Measurement<E>> measurements = gate_.measure(trials, Summation::doubled);
    for (std::size_t k = 0; k < doubts_.size(); ++k) doubts_[k].measurement = std::move(measurements[k]);
  }

  // g, over the coarser of the two errors.
  Vector<E> slack_of(const Doubt& doubt) const {
    Vector<E> slack;
    for (Index i = 0; const double terms : doubt.measurement.terms) {
      slack.push_back(system_.entry_errors.of_matrix / coarsest(system_.entry_errors) * terms +
                      system_.entry_errors.of_rhs / coarsest(system_.entry_errors) *
                          modulus(doubt.candidate->trial->c[i++]));
    }
    return slack;
  }

  // In SI units, the tractions of a patch test are zero but for the rounding of the entries, times 10¹⁴. If
  // all roundings pulled one way, that would outweigh x. They do not, so there we take what they typically
  // do.
  bool takes_typical(Norm norm) const {
    return norm == kWeighted && coarsest(system_.entry_errors) <= kEpsilon;
  }
  double level_of_interest(Norm norm) const { return takes_typical(norm) ? kUndetermined : level_; }

  void ask_what_the_entries_can_do(Norm norm) {
    if (coarsest(system_.entry_errors) == 0) return;
    std::vector<Doubt*> open;
    for (Doubt& doubt : doubts_) {
      if (!(doubt.bound[norm] <= level_of_interest(norm))) {
        open.push_back(&doubt);
      } else if (norm == kWeighted && !takes_typical(norm)) {
        // The estimate is in this norm, so the bound stands in for what is not measured.
        doubt.found->estimate = std::max(doubt.found->estimate, double(doubt.bound[norm]));
      }
    }
    if (open.empty()) return;
    std::vector<Pick> picks(open.size());
    const Matrix<E> rows = most_sensitive_rows(open, norm, picks);
    system_.compute([&] {
      for (Index k = 0; k < rows.cols; ++k) ask_for_change(*open[k], norm, rows.column(k), picks[k]);
    });
  }

  // Of S⁻¹, conjugated: the one in which g moves y most, as it is or in random shares.
  // Random signs alone would often cancel in two rows that are nearly alike.
  Matrix<E> most_sensitive_rows(std::span<Doubt* const> open, Norm norm, std::span<Pick> picks) const {
    constexpr Index kTries = 3;
    const Index n = system_.n(), count = std::ssize(open);
    const Matrix<E> loads(n, count), moved = Matrix<E>::zeros(n, count), units = Matrix<E>::zeros(n, count);
    const Matrix<double> by_chance = Matrix<double>::zeros(n, count);
    const auto solve = tools_.corrector.sharpened().solve;
    for (Index attempt = 0; attempt < kTries; ++attempt) {
      system_.compute([&] {
        const Vector<E> shares = random_vector<E>(n, system_.seed + attempt);
        for (Index k = 0; k < count; ++k) {
          const Trial<E> slack = load_of(slack_of(*open[k]));
          for (Index i = 0; i < n; ++i) loads(i, k) = attempt == 0 ? slack.c[i] : slack.c[i] * shares[i];
        }
      });
      const Matrix<E> y = solve(Op::plain, loads);
      system_.compute([&] {
        for (Index k = 0; k < count; ++k) {
          for (Index j = 0; j < n; ++j) moved(j, k) += modulus(y(j, k));
          for (Index j = 0; attempt > 0 && j < n; ++j) by_chance(j, k) += modulus(y(j, k)) / (kTries - 1);
        }
      });
    }
    // Where the verdict on coarse entries may depend on the pick, and so on the factors' noise, the next rows
    // are tried too.
    const bool may_decide =
        coarsest(system_.entry_errors) > kEpsilon &&
        std::ranges::any_of(open, [&](Doubt* doubt) { return !(doubt->bound[norm] < kUndetermined); });
    const Scaling* const weights = norm == kWeighted ? &system_.scaling : nullptr;
    const Matrix<E>& best = loads;
    std::vector<Wide> felt_most(count);
    for (Index rank = 1; rank <= std::min(n, may_decide ? kRowsTried : 1); ++rank) {
      std::vector<Index> tried;
      system_.compute([&] {
        for (Index k = 0; k < count; ++k)
          units(tried.emplace_back(heaviest_rows<E>(moved.col_range(k, k + 1), rank, weights).back()), k) = 1;
      });
      const Matrix<E> rows = solve(Op::adjoint, units);
      system_.compute([&] {
        for (Index k = 0; k < count; ++k) {
          const Wide felt = felt_by(rows.column(k), *open[k]) *
                            wide_power_of_two(weights ? weights->weight_exponent(tried[k]) : 0);
          if (rank == 1 || felt > felt_most[k]) {
            felt_most[k] = felt, picks[k] = {tried[k], by_chance(tried[k], k)};
            std::copy_n(rows.column(k), n, best.column(k));
          }
          units(tried[k], k) = 0;
        }
      });
    }
    return best;
  }

  Wide felt_by(const E* row, const Doubt& doubt) const {
    Wide sum = 0;
    for (const E slack : slack_of(doubt)) sum += Wide(modulus(*row++)) * modulus(slack);
    return sum;
  }

  void ask_for_change(Doubt& doubt, Norm norm, const E* row, Pick pick) {
    Trial<E> slack = load_of(slack_of(doubt));
    Wide squares = 0;
    for (Index i = 0; i < system_.n(); ++i) squares += std::norm(widened(row[i]) * widened(slack.c[i]));
    for (Index i = 0; i < system_.n(); ++i) {
      // With these shares, the row's terms add up to the root of the sum of their squares.
      const bool typical = takes_typical(norm) && squares > 0;
      slack.c[i] *= typical
                        ? E(widened(row[i]) * widened(slack.c[i]) * (kRoundingDeviation / std::sqrt(squares)))
                        : sign(row[i]);
    }
    ask_for_change(doubt, norm, std::move(slack), pick);
  }

  // Rough solves have noise in every entry, and a huge weight may have made that the pick. Its signs then
  // mean nothing, and may even cancel in the row that matters. Random shares show roughly what any row feels.
  void ask_for_random_change(Doubt& doubt, Norm norm) {
    probe("numeric.picked_a_row_by_its_noise");
    Trial<E> slack = load_of(slack_of(doubt));
    const Vector<E> shares = random_vector<E>(system_.n(), system_.seed + 1);
    // The largest of many random changes is several times the typical one.
    const double factor = (takes_typical(norm) ? kRoundingDeviation / 2 : 1) / std::sqrt(kRealsIn<E>);
    for (Index i = 0; i < system_.n(); ++i) slack.c[i] *= factor * shares[i];
    ask_for_change(doubt, norm, std::move(slack), {});
  }

  void ask_for_change(Doubt& doubt, Norm norm, Trial<E> slack, Pick pick) {
    const Wide unit = slack.unit * coarsest(system_.entry_errors);
    const auto take = [this, &doubt, norm, pick, unit](Refinement<E>& refined) {
      const Wide moved = modulus(refined.trial().y[pick.row]) * refined.trial().unit;
      if (system_.rough && moved < kLeastBorneOut * pick.by_chance * unit) ask_for_random_change(doubt, norm);
      const double change = narrowed(change_by(doubt, refined.trial())[norm]);
      ForwardError& found = *doubt.found;
      found.is_measured &= is_best_possible(refined) ||
                           unsolved(doubt, refined)[norm] <= std::max(change, level_of_interest(norm));
      found.is_certain |= change >= kUndetermined && unsolved(doubt, refined)[norm] <= change / 10;
      if (change >= std::max(kUndetermined, found.change)) found.moving = describe(refined.trial().y, norm);
      found.change = std::max(found.change, change);
      if (!takes_typical(norm)) found.estimate = std::max(found.estimate, change);
    };
    questions_.push_back({&doubt, load_of(std::move(slack.c), unit),
                          level_of_interest(norm) / 10 / narrowed(doubt.bound[norm]), take});
  }

  std::string describe(Vector<E> y, Norm norm) const {
    const Wide largest = norms_of(system_.scaling, y, 1)[kWeighted];
    for (Index j = 0; norm == kWeighted && j < std::ssize(y); ++j)
      y[j] = E(widened(y[j]) * (wide_power_of_two(system_.scaling.weight_exponent(j)) / largest));
    return describe_null_vector<E>(y);
  }

  void ask_for_correction(Doubt& doubt) {
    const double residual = doubt.measurement.errors.largest_residual;
    doubt.error = larger(most_change(doubt.size, residual));
    doubt.correction.clear();
    const Errors& errors = doubt.measurement.errors;
    const bool needs_last_bits =
        errors.relative_residual <= gate_.most_residual() && errors.promised_residual > gate_.most_residual();
    if ((doubt.error <= kAmpleAccuracy && !needs_last_bits) || residual == kInfinity) return;
    const auto take = [this, &doubt](Refinement<E>& refined) {
      const double unseen = std::min(larger(unsolved(doubt, refined)),
                                     is_best_possible(refined) ? kAmpleAccuracy / 2 : kInfinity);
      doubt.error = kErrorPerCorrection * larger(change_by(doubt, refined.trial())) + unseen;
      doubt.correction = std::move(refined.trial().y);
      for (E& entry : doubt.correction) entry = E(widened(entry) * refined.trial().unit);
    };
    const double enough =
        std::min(kAmpleAccuracy / 4 / doubt.error, needs_last_bits ? kResidualForLastBits : kInfinity);
    questions_.push_back({&doubt, load_of(std::move(doubt.measurement.residual)), enough, take});
  }

  // Near 1, for the sake of FP32.
  static Trial<E> load_of(Vector<E> c, Wide unit = 1) {
    const double largest = max_abs<E>({c.data(), std::ssize(c), 1, std::ssize(c)});
    const double scale = power_of_two(std::clamp(std::ilogb(largest), -1022, 1022));
    for (E& entry : c) entry /= scale;
    return {.c = std::move(c), .unit = unit * scale};
  }

  // No more at a time than the memory of the batch holds. An answer may raise another question.
  void answer_questions() {
    while (!questions_.empty()) {
      std::vector<Question> asked;
      std::vector<Refinement<E>> batch;
      system_.compute([&] {
        for (; !questions_.empty() && asked.size() < candidates_.size() + 2; questions_.pop_front()) {
          Question& question = asked.emplace_back(std::move(questions_.front()));
          const Goal normwise{
              &Errors::relative_residual, std::min(question.residual, kMostResidual),
              system_.is_tight() ? kMostAtFloor : std::min(10 * question.residual, kMostResidual)};
          question.load.y.resize(system_.n());
          batch.emplace_back(std::move(question.load),
                             question.residual >= kLeastResidual ? normwise : kLoadGoal);
        }
      });
      Refinement<E>::refine(tools_, batch);
      system_.compute([&] {
        for (std::size_t k = 0; k < batch.size(); ++k) {
          const double residual = batch[k].best().errors.relative_residual;
          const bool is_at_floor = system_.is_tight() && is_best_possible(batch[k]);
          asked[k].doubt->found->is_measured &= system_.low_precision()
                                                    ? residual <= (is_at_floor ? kMostAtFloor : kMostResidual)
                                                    : residual < kInfinity;
          asked[k].take(batch[k]);
        }
      });
    }
  }

  // Returns whether y has changed, and is to be measured again.
  bool correct(Doubt& doubt, Index round) {
    Vector<E>& y = doubt.candidate->trial->y;
    ForwardError& found = *doubt.found;
    const bool passes = gate_.passes(doubt.measurement.errors);
    if (round == 0 ||
        (passes && (doubt.error < doubt.best_error || !gate_.passes(doubt.candidate->errors)))) {
      has_changed_a_size_ |= round > 0 && doubt.best_error >= kUndetermined;
      doubt.best_y = y, doubt.best_error = doubt.error;
      if (passes) doubt.candidate->errors = doubt.measurement.errors;
    }
    // Digits that the entries do not determine are not worth a pass.
    const bool is_ample = doubt.error <= std::clamp(found.estimate, kAmpleAccuracy, kUndetermined / 4);
    const bool is_wanted = found.is_measured && found.change < kUndetermined &&
                           !(is_ample && gate_.passes(doubt.candidate->errors));
    const bool gains = doubt.error < std::exchange(doubt.last_error, doubt.error) / 2;
    if (is_wanted && gains && round < kMostCorrections && !doubt.correction.empty()) {
      probe("numeric.corrected_in_doubled_precision");
      for (std::size_t j = 0; j < y.size(); ++j) y[j] += doubt.correction[j];
      return true;
    }
    y = std::move(doubt.best_y);
    // Better factors may spare the warning.
    if (system_.low_precision() && found.change < kUndetermined)
      found.is_measured &= doubt.best_error <= std::max(level_, found.estimate);
    // If all entries of A, or of b, are off alike, x is off by as much, whatever row was picked.
    found.estimate = std::max({found.estimate, doubt.best_error, kEpsilon, coarsest(system_.entry_errors)});
    found.change = std::max(found.change, found.estimate);
    return false;
  }

  const Tools<E>& tools_;
  const RemoteSystem<E>& system_ = tools_.system;
  const Gate<E>& gate_ = tools_.gate;
  const InverseNorms inverse_;
  const std::span<Candidate<E>> candidates_;
  const double level_ = warning_level(system_.entry_errors);
  std::vector<ForwardError> found_;
  std::vector<Doubt> doubts_;
  std::deque<Question> questions_;
  bool has_changed_a_size_ = false;
};

}  // namespace

double warning_level(const EntryErrors& entry_errors) {
  return std::clamp(1e5 * coarsest(entry_errors), 1e-6, 1e-2);
}

template <Entry E>
std::vector<ForwardError> find_forward_errors(const Tools<E>& tools, const InverseNorms& inverse,
                                              std::span<Candidate<E>> candidates) {
  for (Index round = 0; round < kMostInquiries; ++round) {
    Inquiry<E> inquiry(tools, inverse, candidates);
    const std::vector<ForwardError> found = inquiry.run();
    if (!inquiry.has_changed_a_size()) return found;
  }
  return std::vector(candidates.size(), ForwardError{.estimate = 1, .change = 1});
}

template <Entry E>
ForwardError error_in_own_units(const Tools<E>& tools, const InverseNorms& inverse,
                                std::span<Candidate<E>> candidates, double estimate) {
  RemoteSystem<E> plain = tools.system;
  const Wide largest_size =
      wide_power_of_two(std::ranges::max(std::exchange(plain.scaling.size_exponents, {})));
  double bound = estimate;
  plain.compute([&] {
    for (const Candidate<E>& candidate : candidates) {
      const auto size_in = [&](const Scaling& scaling) {
        return norms_of(scaling, candidate.trial->y, 1)[kWeighted];
      };
      bound = std::max(
          bound, narrowed(estimate * largest_size * size_in(tools.system.scaling) / size_in(plain.scaling)));
    }
  });
  if (bound < kUndetermined && bound <= std::max(warning_level(plain.entry_errors), 2 * estimate))
    return {.estimate = bound};
  const Tools<E> in_own_units{plain, tools.gate, tools.corrector};
  ForwardError worst_found{.estimate = estimate};
  for (ForwardError& found :
       find_forward_errors(in_own_units, {inverse.scaled, inverse.weighted * largest_size}, candidates)) {
    // What swamps x counts, whether or not these factors happen to leave an error as large.
    found.estimate = found.change >= kUndetermined ? found.change
                     : found.is_measured           ? std::min(found.estimate, bound)
                                                   : bound;
    if (found.estimate > worst_found.estimate) worst_found = found;
  }
  return worst_found;
}

template <Entry E>
bool may_be_singular_within_errors(const Tools<E>& tools, const InverseNorms& inverse, Candidate<E> weakest) {
  return Inquiry<E>(tools, inverse, {&weakest, 1}).scaled_change_by_entries() >= 1;
}

#define INSTANTIATE(E)                                                                                    \
  template ForwardError error_in_own_units(const Tools<E>&, const InverseNorms&, std::span<Candidate<E>>, \
                                           double);                                                       \
  template bool may_be_singular_within_errors(const Tools<E>&, const InverseNorms&, Candidate<E>);        \
  template std::vector<ForwardError> find_forward_errors(const Tools<E>&, const InverseNorms&,            \
                                                         std::span<Candidate<E>>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
