#pragma once

#include <numeric>

#include "numeric/low_rank/reference.hpp"
#include "numeric/refinement/transposed_system.hpp"
#include "numeric/stated_scaling.hpp"
#include "numeric/system/adjoint_products.hpp"
#include "tests/unit/numeric/refinement/rough_system.hpp"

// What a job does with a system, in one process.
namespace farsolve::numeric {

struct JobOptions {
  bool transpose = false;  // the problem's matrix is stored transposed, and the job transposes it back
  bool low_rank = false;   // before the dense rungs
  std::vector<double> scales = {};
  EntryErrors entry_errors = {};
  bool fine_copy = false;  // beside the low-rank factors
  double copy_accuracy = 1e-9;
};

template <Entry E>
class Ladder {
 public:
  Ladder(const ProblemOf<E>& problem, JobOptions options)
      : options_(std::move(options)),
        stored_(options_.transpose ? transposed<E>(problem.stored) : problem.stored),
        a_{stored_.data, problem.n, problem.n},
        b_(problem.b),
        of_stored_(scaling_of(a_)),
        has_flaw_(std::max({of_stored_.zero_row, of_stored_.zero_col, of_stored_.nonfinite_row}) >= 0) {
    if (has_flaw_ || (options_.scales.empty() && !options_.transpose)) return;
    special_ =
        options_.scales.empty()
            ? TransposedScaling::of(a_)
            : stated_scaling(ScalingPasses::of(a_), size_exponents_of(options_.scales), options_.transpose);
    of_stored_ = special_->of_stored;
  }

  Answer<E> first_rung() const {
    return options_.low_rank ? by_low_rank() : by_dense<LowPrecision<E>>(false);
  }

  Answer<E> climb() const {
    if (has_flaw_) return {{.verdict = Verdict::singular}};
    Answer<E> answer = first_rung();
    for (const bool shuffled : {false, true}) {
      const Verdict verdict = answer.verdict;
      if (verdict == Verdict::inaccurate || verdict == Verdict::ill_conditioned ||
          verdict == Verdict::too_rough)
        answer = by_dense<E>(shuffled);
    }
    return answer;
  }

 private:
  Answer<E> by_low_rank() const {
    const auto a = low_rank::LocalMatrix<E>::of(a_);
    const Index tile = std::min(a_.n, std::max<Index>(8, a_.n / 8));
    const low_rank::ReferenceLu<E> lu(a, special_ ? analyse(a, tile, *special_) : analyse(a, tile), {});
    RemoteSystem<E> system = lu.as_system();
    if (options_.fine_copy) system.fine = perturbed_copy(system.scaling, a_, options_.copy_accuracy);
    return judge(system);
  }

  template <Scalar T>
  Answer<E> by_dense(bool shuffled) const {
    std::vector<Index> order(a_.n), places(a_.n);
    std::iota(order.begin(), order.end(), 0);
    if (shuffled) std::ranges::shuffle(order, std::mt19937(1));
    for (Index j = 0; j < a_.n; ++j) places[order[j]] = j;
    const Matrix<T> s(a_.n, a_.n);
    scaled_columns<T>(of_stored_, 0, a_, order, s);
    const ReferenceLu<T> lu(s, shuffled ? 1 : 16, RowDistribution::cyclic(a_.n, 4, 8, 4));
    return judge(local_system<E>(a_, of_stored_, kEpsilonOf<T> / 2, [&](Op op, View<const E> b) {
      const Matrix<T> x = converted<T, E>(op == Op::plain ? b : gather_rows<E>(b, order));
      lu.solve(op, x);
      return converted<E, T>(op == Op::plain ? gather_rows<T>(x, places) : x);
    }));
  }

  Answer<E> judge(RemoteSystem<E> system) const {
    system.entry_errors = options_.entry_errors;
    system.multiply_adjoint = [this, scaling = system.scaling](View<const E> y) {
      AdjointProducts<E> products(scaling, y);
      products.add_rows({0, a_.n}, 0, a_);
      return products.sums().signed_sum;
    };
    if (!options_.transpose) return find_answer(system, b_);
    const auto multiply = [this](View<const E> y, Summation summation) {
      AdjointProducts<E> products(of_stored_, y, summation);
      products.add_rows({0, a_.n}, 0, a_);
      return products.sums();
    };
    return find_answer(transposed_system<E>(system, special_->of_transpose, Transposition::plain, multiply),
                       b_);
  }

  const JobOptions options_;
  const Matrix<E> stored_;
  const RowBlock<E> a_;
  const Matrix<E> b_;
  Scaling of_stored_;
  const bool has_flaw_;
  std::optional<TransposedScaling> special_;
};

template <Entry E>
Answer<E> climb_ladder(const ProblemOf<E>& problem, JobOptions options = {}) {
  return Ladder<E>(problem, std::move(options)).climb();
}

}  // namespace farsolve::numeric
