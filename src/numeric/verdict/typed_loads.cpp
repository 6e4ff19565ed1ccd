#include "numeric/verdict/typed_loads.hpp"

#include "numeric/last_digits.hpp"

namespace farsolve::numeric {
namespace {

// One draw may miss a lone soft motion.
constexpr Index kDraws = 3;
// Of x. Loads of one digit that have nothing to do with the matrix come to a tenth.
constexpr double kRuling = 0.5;

}  // namespace

template <Entry E>
std::vector<Index> ruled_by_last_digits(const Tools<E>& tools, std::span<const Candidate<E>> candidates,
                                        View<const E> b, std::span<const Index> columns) {
  const RemoteSystem<E>& system = tools.system;
  std::vector<Index> typed, ruled;
  const auto places_of = [&](Index k) {
    return last_places_of_typed_loads(as_reals(std::span(b.column(columns[k]), b.rows)));
  };
  system.compute([&] {
    for (Index k = 0; k < std::ssize(candidates); ++k) {
      if (!places_of(k).empty()) typed.push_back(k);
    }
  });
  // No more columns at a time than the batch has, or than it has room for beside them.
  const Index count = std::ssize(typed), at_once = count <= 1 ? kDraws : 1;
  for (Index draw = 0; draw < kDraws && count > 0; draw += at_once) {
    const Matrix<E> errors(b.rows, count * at_once);
    system.compute([&] {
      for (Index column = 0; column < errors.cols; ++column) {
        const Index k = typed[column % count];
        const std::vector<double> places = places_of(k);
        Vector<E> error = random_vector<E>(b.rows, system.seed + draw + column / count);
        for (Index i = 0; double& number : as_reals(std::span(error))) number *= places[i++] / 2;
        for (Index i = 0; i < b.rows; ++i) {
          errors(i, column) = E(widened(error[i]) * (wide_power_of_two(system.scaling.row_exponents[i]) /
                                                     candidates[k].trial->unit));
        }
      }
    });
    const Matrix<E> moved = system.solve(Op::plain, errors);
    for (Index column = 0; column < errors.cols; ++column) {
      const Index k = typed[column % count];
      if (max_abs<E>(moved.col_range(column, column + 1)) >= kRuling * candidates[k].errors.size)
        ruled.push_back(k);
    }
  }
  return ruled;
}

#define INSTANTIATE(E)                                                                             \
  template std::vector<Index> ruled_by_last_digits(const Tools<E>&, std::span<const Candidate<E>>, \
                                                   View<const E>, std::span<const Index>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace farsolve::numeric
