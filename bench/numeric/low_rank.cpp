#include <atomic>
#include <chrono>
#include <thread>

#include "bench/numeric/commands.hpp"
#include "examples/example.hpp"
#include "numeric/low_rank/compression/sample.hpp"
#include "numeric/low_rank/reference.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

void side_by_side(Index threads, Index count, const std::function<void(Index)>& work) {
  std::atomic<Index> next = 0;
  const auto take_turns = [&] {
    for (Index i = next++; i < count; i = next++) work(i);
  };
  std::vector<std::jthread> others;
  for (Index k = 1; k < threads; ++k) others.emplace_back(take_turns);
  take_turns();
}

// b is whole once all rows have been made.
template <Entry E>
struct System {
  System(const examples::Example& example, const Cases& cases) : example(example), b(example.n(), 1) {
    a.for_each = std::bind_front(side_by_side, cases.threads);
    if (cases.unstored) return;
    stored = Matrix<E>(a.n, a.n);
    constexpr Index kRows = 96;
    a.for_each(ceil_div(a.n, kRows), [&](Index k) {
      fill(k * kRows, stored.col_range(k * kRows, std::min(a.n, (k + 1) * kRows)));
    });
    if (cases.shuffled) shuffle(examples::Noise(a.n));
    a.with_rows = low_rank::LocalMatrix<E>::of({stored.data, a.n, a.n}).with_rows;
  }

  void fill(Index first, View<E> rows) const {
    example.fill(first, as_reals(std::span(rows.data, a.n * rows.cols)),
                 as_reals(std::span(&b(first, 0), rows.cols)));
  }

  void shuffle(examples::Noise noise) {
    const std::vector<Index> columns = noise.branch(0).permutation(b.rows);
    for (Index i = 0; i < b.rows; ++i) {
      const Index other = noise.below(i, i + 1);
      copy<E>(gather_rows<E>(stored.col_range(i, i + 1), columns), stored.col_range(i, i + 1));
      std::swap_ranges(stored.column(i), stored.column(i) + b.rows, stored.column(other));
      std::swap(b(i, 0), b(other, 0));
    }
  }

  const examples::Example& example;
  Matrix<E> stored, b;
  low_rank::LocalMatrix<E> a{example.n(), [this](Index first, Index count, const auto& use) {
                               const Matrix<E> rows(a.n, count);
                               fill(first, rows);
                               use({rows.data, count, a.n});
                             }};
};

double seconds_since(std::chrono::steady_clock::time_point& start) {
  const auto before = std::exchange(start, std::chrono::steady_clock::now());
  return Seconds(start - before).count();
}

// The columns from entries_percent on.
template <Entry E>
std::string factor_and_refine(const System<E>& system, const low_rank::Analysis& analysis,
                              low_rank::Accuracy accuracy) {
  auto clock = std::chrono::steady_clock::now();
  const low_rank::ReferenceLu<E> lu(system.a, analysis, accuracy);
  const double factor_s = seconds_since(clock);
  const Answer<E> answer = find_answer(lu.as_system(), Matrix<E>::copy_of(system.b));
  Index outsiders = 0, bytes = 0;
  for (const low_rank::Panel& panel : lu.panels())
    bytes += panel.size(), outsiders += std::ssize(panel.lower.pivots().winners);
  return fmt::format("{:.2f},{},{},{},{},{:.1e},{:.1e},{:.2f},{:.2f}",
                     100 * double(lu.entries()) / double(system.a.n * system.a.n), bytes, outsiders,
                     name_of(answer.verdict), answer.passes, answer.componentwise_error,
                     answer.condition_estimate, factor_s, seconds_since(clock));
}

template <Entry E>
void print_cases(const Cases& cases, const std::string& family, const System<E>& system) {
  const Index n = system.a.n;
  bool promising = false;
  system.a.with_rows(n / 2, std::min(n - n / 2, low_rank::kSampleRows),
                     [&](RowBlock<E> rows) { promising = low_rank::looks_compressible(rows); });
  for (const Index d : cases.widths) {
    auto clock = std::chrono::steady_clock::now();
    const low_rank::Analysis analysis = low_rank::analyse(system.a, d);
    const double analyse_s = seconds_since(clock);
    for (const double tolerance : cases.tolerances) {
      for (const double least_norm : cases.least_norms) {
        fmt::print("{},{},{},{:g},{:g},{},{:.2f},{}\n", family, n, d, tolerance, least_norm, promising,
                   analyse_s,
                   factor_and_refine(system, analysis, {tolerance, cases.bits, least_norm, cases.samples}));
        std::fflush(stdout);
      }
    }
  }
}

}  // namespace

void measure_low_rank(const Cases& cases) {
  fmt::print(
      "family,n,d,tolerance,least_norm,promising,analyse_s,entries_percent,bytes,outsiders,verdict,passes,"
      "componentwise,condition,factor_s,refine_s\n");
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) {
      const auto example = examples::make_example(family, n, cases.seed).value();
      example->dtype() == pb::COMPLEX128 ? print_cases(cases, family, System<Complex>(*example, cases))
                                         : print_cases(cases, family, System<double>(*example, cases));
    }
  }
}

}  // namespace farsolve::bench
