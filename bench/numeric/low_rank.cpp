#include <chrono>

#include "bench/numeric/commands.hpp"
#include "examples/example.hpp"
#include "numeric/local_system.hpp"
#include "numeric/low_rank/reference.hpp"
#include "numeric/low_rank/sample.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

template <Entry E>
struct System {
  System(const examples::Example& example, bool shuffled)
      : stored(example.n(), example.n()), b(example.n(), 1) {
    const Index n = example.n();
    example.fill(0, as_reals(std::span(stored.data, n * n)), as_reals(std::span(b.data, n)));
    if (shuffled) shuffle(examples::Noise(n));
  }
  RowBlock<E> rows() const { return {stored.data, b.rows, b.rows}; }

  void shuffle(examples::Noise noise) {
    const std::vector<Index> columns = noise.branch(0).permutation(b.rows);
    for (Index i = 0; i < b.rows; ++i) {
      const Index other = noise.below(i, i + 1);
      copy<E>(gather_rows<E>(stored.col_range(i, i + 1), columns), stored.col_range(i, i + 1));
      std::swap_ranges(stored.column(i), stored.column(i) + b.rows, stored.column(other));
      std::swap(b(i, 0), b(other, 0));
    }
  }

  Matrix<E> stored, b;
};

double seconds_since(std::chrono::steady_clock::time_point& start) {
  const auto before = std::exchange(start, std::chrono::steady_clock::now());
  return Seconds(start - before).count();
}

template <Entry E>
void print_cases(const Cases& cases, const std::string& family, const System<E>& system) {
  const Index n = system.b.rows;
  const bool promising = low_rank::looks_compressible<E>(
      {system.stored.column(n / 2), std::min(n - n / 2, low_rank::kSampleRows), n});
  for (const Index d : cases.widths) {
    auto clock = std::chrono::steady_clock::now();
    const low_rank::Analysis analysis = low_rank::analyse(system.rows(), d);
    const double analyse_s = seconds_since(clock);
    for (const double tolerance : cases.tolerances) {
      const low_rank::ReferenceLu<E> lu(system.rows(), analysis, {tolerance, cases.bits});
      const double factor_s = seconds_since(clock);
      const Answer<E> answer = find_answer(lu.as_system(), system.b);
      const double refine_s = seconds_since(clock);
      Index outsiders = 0, bytes = 0;
      for (const low_rank::Panel& panel : lu.panels())
        bytes += panel.size(), outsiders += std::ssize(panel.lower.pivots().winners);
      fmt::print("{},{},{},{:g},{},{:.2f},{},{},{},{},{:.1e},{:.1e},{:.2f},{:.2f},{:.2f}\n", family, n, d,
                 tolerance, promising, 100 * double(lu.entries()) / double(n * n), bytes, outsiders,
                 name_of(answer.verdict), answer.passes, answer.componentwise_error,
                 answer.condition_estimate, analyse_s, factor_s, refine_s);
    }
  }
}

}  // namespace

void measure_low_rank(const Cases& cases) {
  fmt::print(
      "family,n,d,tolerance,promising,entries_percent,bytes,outsiders,verdict,passes,componentwise,condition,"
      "analyse_s,factor_s,refine_s\n");
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) {
      const auto example = examples::make_example(family, n, cases.seed).value();
      example->dtype() == pb::COMPLEX128
          ? print_cases(cases, family, System<Complex>(*example, cases.shuffled))
          : print_cases(cases, family, System<double>(*example, cases.shuffled));
    }
  }
}

}  // namespace farsolve::bench
