#include <cblas.h>
#include <lapacke.h>

#include <numeric>

#include "bench/numeric/commands.hpp"
#include "bench/numeric/timing.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/split_product.hpp"
#include "numeric/verdict/answer.hpp"

namespace farsolve::bench {
namespace {

using namespace numeric;

template <class T>
void time_panel(int m, int d, auto getrf, auto trsm) {
  const auto name = [&](const char* kernel) {
    return fmt::format("{} fp{} {}x{}", kernel, 8 * sizeof(T), m, d);
  };
  const Matrix<T> panel = random_matrix<T>(m, d), a11 = random_matrix<T>(d, d), work = random_matrix<T>(m, d);
  const SquareLu<T> lu(a11);
  std::vector<lapack_int> swaps(d);
  const double product = 2.0 * m * d * d, elimination = 1.0 * d * d * (m - d / 3.0);
  time(name("subtract_product"), product, [&] { subtract_product<T>(work, Op::plain, panel, a11); });
  time(name("pivot_order"), elimination, [&] { pivot_order<T>(panel); });
  time(name("library getrf"), elimination, [&] {
    copy<T>(panel, work);
    getrf(LAPACK_COL_MAJOR, m, d, work.data, m, swaps.data());
  });
  time(name("solve_from_right"), product, [&] {
    copy<T>(panel, work);
    lu.solve_from_right(work);
  });
  getrf(LAPACK_COL_MAJOR, d, d, a11.data, d, swaps.data());
  time(name("library trsm twice"), product, [&] {
    copy<T>(panel, work);
    trsm(CblasColMajor, CblasRight, CblasUpper, CblasNoTrans, CblasNonUnit, m, d, 1, a11.data, d, work.data,
         m);
    trsm(CblasColMajor, CblasRight, CblasLower, CblasNoTrans, CblasUnit, m, d, 1, a11.data, d, work.data, m);
  });
}

// C is m × n, and the terms come from so many steps of width d.
template <class T>
void time_update(Index m, Index n, Index steps, Index d) {
  const Matrix<T> a = random_matrix<T>(m, steps * d), b = random_matrix<T>(d, steps * n),
                  c = random_matrix<T>(m, n);
  const auto update = [&] {
    for (Index k = 0; k < steps; ++k)
      subtract_product<T>(c, Multiplication::split, a.block(0, k * d, m, d), b.block(0, k * n, d, n));
  };
  const auto measure = [&](const char* kernel, KernelChoice choice) {
    use_kernels(choice);
    time(fmt::format("update fp{} {}x{} by {}x{} {}", 8 * sizeof(T), m, n, steps, d, kernel),
         2.0 * m * n * steps * d, update, 3);
  };
  measure("OpenBLAS", {.own = nullptr});
  for (const OwnKernels* own : {avx2_kernels(), avx512_kernels()}) {
    if (own) measure(own->name, {.own = own});
  }
  if (std::same_as<T, float> && split::available()) measure("split", {.split = true});
  use_kernels({});
}

// Passes over a gigabyte of rows, so that they come from memory.
void time_passes(Index block_rows) {
  constexpr Index n = 32'000, kRows = 4096;
  static const Matrix<double> stored = random_matrix<double>(n, kRows);
  const double bytes = double(stored.buffer().size());
  const auto pass = [&](const std::string& kernel, double amount, Index rows, const auto& on_block) {
    time(
        fmt::format("{} by {} rows", kernel, block_rows), amount,
        [&] {
          for (Index i = 0; i < rows; i += block_rows)
            on_block(i, RowBlock<double>{stored.column(i), block_rows, n});
        },
        3);
  };
  const Scaling scaling{.row_exponents = std::vector<int>(n), .col_exponents = std::vector<int>(n)};
  std::vector<Index> columns(n);
  std::iota(columns.begin(), columns.end(), 0);
  Equilibration equilibration(n);
  const Matrix<float> fp32(2000, n);
  const Matrix<double> fp64(2000, n);

  pass("max_abs", bytes, kRows,
       [&](Index i, RowBlock<double>) { max_abs<double>(stored.col_range(i, i + block_rows)); });
  pass("equilibration", bytes, kRows, [&](Index i, RowBlock<double> block) { equilibration.add(i, block); });
  pass("scaled_columns fp32", bytes, kRows, [&](Index i, RowBlock<double> block) {
    scaled_columns(scaling, i, block, columns, fp32.block(i % 1920, 0, block_rows, n));
  });
  pass("scaled_columns fp64", bytes, kRows, [&](Index i, RowBlock<double> block) {
    scaled_columns(scaling, i, block, columns, fp64.block(i % 1920, 0, block_rows, n));
  });
  for (const Index count : {1, 2, 4, 5, 8, 128, 1000}) {
    const Matrix<double> x = random_matrix<double>(n, count), sum(block_rows, count),
                         absolute(block_rows, count);
    const bool many = count > 8;
    pass(fmt::format("multiply_rows {} columns ({})", count, many ? "flops" : "bytes"),
         many ? 4.0 * 128 * n * count : bytes, many ? 128 : kRows,
         [&](Index i, RowBlock<double> block) { multiply_rows(scaling, i, block, x, sum, absolute); });
  }
}

}  // namespace

void time_kernels() {
  fmt::print("kernel ({}),ms,Gflop/s or GB/s\n", openblas_get_corename());
  time(
      "test_kernels", 0, [] { test_kernels().value(); }, 1);
  for (const auto& [m, d] : {std::pair(512, 256), {2048, 256}, {8000, 128}, {8000, 256}, {16000, 512}}) {
    time_panel<float>(m, d, LAPACKE_sgetrf_work, cblas_strsm);
    time_panel<double>(m, d, LAPACKE_dgetrf_work, cblas_dtrsm);
  }
  for (const auto& [m, n, steps, d] :
       {std::array{4000, 512, 1, 256}, {4000, 2048, 4, 256}, {4000, 2048, 1, 1024}, {64, 4096, 8, 256}}) {
    time_update<float>(m, n, steps, d);
    time_update<double>(m, n, steps, d);
  }
  for (const Index block_rows : {8, 64}) time_passes(block_rows);
}

}  // namespace farsolve::bench
