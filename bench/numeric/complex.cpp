// Everything that a complex job computes, beside the same for a real one. Flops are real ones.
#include <numeric>

#include "bench/numeric/commands.hpp"
#include "bench/numeric/timing.hpp"
#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/narrow_product.hpp"
#include "numeric/kernels/split_product.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

template <Scalar T>
std::string named(std::string_view kernel) {
  return fmt::format("{} {}{}", kernel, std::floating_point<T> ? "float" : "complex", 8 * sizeof(T));
}

template <Scalar T>
void time_step(Index m, Index d) {
  const Matrix<T> panel = random_matrix<T>(m, d), a11 = random_matrix<T>(d, d), work = random_matrix<T>(m, d);
  const auto name = [&](const char* kernel) { return named<T>(fmt::format("{}x{} {}", m, d, kernel)); };
  const double product = 2.0 * m * d * d * kRealsIn<T> * kRealsIn<T>;
  const SquareLu<T> lu(a11);
  time(name("update"), product, [&] { subtract_product<T>(work, Multiplication::full, panel, a11); });
  time(name("update by OpenBLAS"), product, [&] { blas::gemm<T>(-1, Op::plain, panel, a11, 1, work); });
  if (std::same_as<RealOf<T>, float> && split::available()) {
    use_kernels({.split = true});
    time(name("update split"), product,
         [&] { subtract_product<T>(work, Multiplication::split, panel, a11); });
    use_kernels({});
  }
  time(name("pivot_order"), product / 2 * (1 - d / 3.0 / m), [&] { pivot_order<T>(panel); });
  time(name("solve_from_right"), product, [&] { copy<T>(panel, work), lu.solve_from_right(work); });
  time(name("max_abs (bytes)"), panel.buffer().size(), [&] { max_abs<T>(panel); });
}

// Over a quarter of a gigabyte of rows, so that they come from memory.
template <Entry E>
void time_passes() {
  constexpr Index n = 32'000, kRows = 1024 / kRealsIn<E>, kBlockRows = 8;
  const Matrix<E> stored = random_matrix<E>(n, kRows);
  const auto pass = [&](const std::string& kernel, const auto& on_block) {
    time(named<E>(kernel + " (bytes)"), stored.buffer().size(), [&] {
      for (Index i = 0; i < kRows; i += kBlockRows) on_block(i, RowBlock<E>{stored.column(i), kBlockRows, n});
    });
  };
  const Scaling scaling{.row_exponents = std::vector<int>(n), .col_exponents = std::vector<int>(n)};
  std::vector<Index> columns(n);
  std::iota(columns.begin(), columns.end(), 0);
  Equilibration equilibration(n);
  const Matrix<LowPrecision<E>> slice(kBlockRows, n);
  pass("equilibration", [&](Index i, RowBlock<E> block) { equilibration.add(i, block); });
  pass("scaled_columns",
       [&](Index i, RowBlock<E> block) { scaled_columns(scaling, i, block, columns, slice); });
  for (const Index count : {1, 2, 8}) {
    const Matrix<E> x = random_matrix<E>(n, count), sum(kBlockRows, count);
    const Matrix<double> absolute(kBlockRows, count);
    pass(fmt::format("multiply_rows by {}", count),
         [&](Index i, RowBlock<E> block) { multiply_rows<E>(scaling, i, block, x, sum, absolute); });
    const Matrix<E> unknowns = random_matrix<E>(kRows, count);
    time(named<E>(fmt::format("narrow product by {} (bytes)", count)), stored.buffer().size(),
         [&] { subtract_narrow_product<E>(x, Op::plain, stored, unknowns); });
  }
}

}  // namespace

void time_complex_kernels() {
  fmt::print("kernel,ms,Gflop/s or GB/s\n");
  for (const Index d : {256, 512}) {
    time_step<float>(2304, d), time_step<std::complex<float>>(2304, d);
    time_step<double>(2304, d), time_step<Complex>(2304, d);
  }
  time_passes<double>(), time_passes<Complex>();
}

}  // namespace farsolve::bench
