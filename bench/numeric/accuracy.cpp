#include "bench/numeric/commands.hpp"
#include "examples/example.hpp"
#include "numeric/verdict/local_system.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

struct System {
  System(const std::string& family, Index n, std::uint64_t seed) : stored(n, n), b(n, 1) {
    examples::make_example(family, n, seed)
        .value()
        ->fill(0, std::span(stored.data, n * n), std::span(b.data, n));
  }
  RowBlock<double> rows() const { return {stored.data, b.rows, b.rows}; }

  Matrix<double> stored, b;
};

// ‖b − Sx‖∞ / (max|S|·‖x‖₁) for the x that `solve` gives, in units of T's epsilon.
template <class T>
double backward_error(const Matrix<T>& s, const auto& solve) {
  const Matrix<T> x(s.rows, 1);
  for (Index i = 0; i < s.rows; ++i) x(i, 0) = T(std::sin(double(i * i + 1)));
  const auto residual = Matrix<T>::copy_of(x);
  solve(x);
  subtract_product<T>(residual, Op::plain, s, x);
  double norm = 0;
  for (Index i = 0; i < s.rows; ++i) norm += std::abs(x(i, 0));
  return max_abs<T>(residual) / (max_abs<T>(s) * norm * std::numeric_limits<T>::epsilon());
}

template <class T>
void print_growth(const Cases& cases, const std::string& family, const System& system) {
  const Matrix<T> s = scaled_matrix<T>(scaling_of(system.rows()), system.rows());
  const double largest = max_abs<T>(s);
  const SquareLu<T> partial(s);
  const double partial_error = backward_error(s, [&](View<T> x) { partial.solve(Op::plain, x); });
  for (const Index d : cases.widths) {
    const ReferenceLu<T> lu(s, d, RowDistribution::cyclic(s.rows, cases.run, cases.groups, 4));
    const Growth& growth = lu.growth();
    fmt::print("{},fp{},{},{},{},{:.3g},{:.3g},{:.3g},{:.3g},{:.3g},{:.3g},{:.3g}\n", family, 8 * sizeof(T),
               s.rows, d, cases.groups, std::max(growth.winners, growth.diagonal_u) / largest,
               partial.max_abs_u() / largest, growth.multipliers, growth.winners / largest,
               growth.diagonal_u / largest, backward_error(s, [&](View<T> x) { lu.solve(Op::plain, x); }),
               partial_error);
  }
}

template <class T>
void print_answers(const Cases& cases, const std::string& family, const System& system) {
  const Index n = system.b.rows;
  for (const Index d : cases.widths) {
    const Answer<double> answer = find_answer(
        local_system<T>(system.rows(), d, RowDistribution::cyclic(n, cases.run, cases.groups, 4)), system.b);
    fmt::print("{},fp{},{},{},{},{},{:.2g},{:.2g},{:.2g},{:.2g}\n", family, 8 * sizeof(T), n, d,
               name_of(answer.verdict), answer.passes, answer.backward_error, answer.componentwise_error,
               answer.condition_estimate, answer.forward_error_estimate);
  }
}

void for_each_system(const Cases& cases, auto print) {
  for (const std::string& family : cases.families) {
    for (const Index n : cases.sizes) print(cases, family, System(family, n, cases.seed));
  }
}

}  // namespace

void measure_growth(const Cases& cases) {
  fmt::print(
      "family,precision,n,d,groups,growth,partial_growth,multipliers,winners,diagonal_u,error_eps,partial_"
      "error_eps\n");
  for_each_system(cases, cases.fp32 ? print_growth<float> : print_growth<double>);
}

void measure_answers(const Cases& cases) {
  fmt::print("family,precision,n,d,verdict,passes,normwise,componentwise,condition,forward\n");
  for_each_system(cases, cases.fp32 ? print_answers<float> : print_answers<double>);
}

}  // namespace farsolve::bench
