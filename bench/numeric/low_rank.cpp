#include "bench/numeric/system.hpp"
#include "numeric/low_rank/compression/sample.hpp"

namespace farsolve::bench {
namespace {

// The columns from entries_percent on.
template <Entry E>
std::string factor_and_refine(const System<E>& system, const low_rank::Analysis& analysis,
                              low_rank::Accuracy accuracy, Index levels) {
  auto clock = std::chrono::steady_clock::now();
  const low_rank::ReferenceLu<E> lu(system.a, analysis, accuracy, levels);
  const double factor_s = seconds_since(clock);
  RemoteSystem<E> remote = lu.as_system();
  Index solves = 0;
  remote.solve = [&](Op op, View<const E> b) { return ++solves, lu.solve(op, b); };
  const Answer<E> answer = find_answer(remote, Matrix<E>::copy_of(system.b));
  Index outsiders = 0, bytes = 0;
  for (const low_rank::Panel& panel : lu.panels())
    bytes += panel.size(), outsiders += std::ssize(panel.lower.pivots().winners);
  return fmt::format("{:.2f},{},{},{},{},{:.1e},{:.1e},{:.2f},{:.2f},{:g},{},{}",
                     100 * double(lu.entries()) / double(system.a.n * system.a.n), bytes, outsiders,
                     name_of(answer.verdict), answer.passes, answer.componentwise_error,
                     answer.condition_estimate, factor_s, seconds_since(clock), accuracy.fine_tolerance,
                     lu.fine_size(), solves);
}

template <Entry E>
void print_cases(const Cases& cases, const std::string& family, const System<E>& system) {
  const Index n = system.a.n;
  bool promising = false;
  system.a.with_rows(n / 2, std::min(n - n / 2, low_rank::kSampleRows),
                     [&](RowBlock<E> rows) { promising = low_rank::tolerance_for(rows).has_value(); });
  for (const Index d : cases.widths) {
    auto clock = std::chrono::steady_clock::now();
    const low_rank::Analysis analysis = low_rank::analyse(system.a, d);
    const double analyse_s = seconds_since(clock);
    for (const double tolerance : cases.tolerances) {
      for (const double least_norm : cases.least_norms) {
        for (const double fine_tolerance : cases.fine_tolerances) {
          fmt::print("{},{},{},{:g},{:g},{},{:.2f},{}\n", family, n, d, tolerance, least_norm, promising,
                     analyse_s,
                     factor_and_refine(system, analysis,
                                       {tolerance, cases.bits, least_norm, cases.samples, fine_tolerance},
                                       cases.levels));
          std::fflush(stdout);
        }
      }
    }
  }
}

}  // namespace

void measure_low_rank(const Cases& cases) {
  fmt::print(
      "family,n,d,tolerance,least_norm,promising,analyse_s,entries_percent,bytes,outsiders,verdict,passes,"
      "componentwise,condition,factor_s,refine_s,fine,fine_bytes,solves\n");
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) {
      const auto example = examples::make_example(family, n, cases.seed).value();
      example->dtype() == pb::COMPLEX128 ? print_cases(cases, family, System<Complex>(*example, cases))
                                         : print_cases(cases, family, System<double>(*example, cases));
    }
  }
}

}  // namespace farsolve::bench
