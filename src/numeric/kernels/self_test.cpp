// The test that a worker runs on its kernels before it joins: some builds of OpenBLAS compute wrong
// results on some CPUs. Entries are small integers, so that products are exact in every precision.
#include <array>
#include <optional>
#include <random>

#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/kernels.hpp"
#include "numeric/range.hpp"

namespace farsolve::numeric {
namespace {

using Exact = std::complex<double>;
using Vector = std::vector<Exact>;

struct Flaw {
  const char* kernel;
  bool ours;  // or else OpenBLAS's
};

template <Scalar T>
class SelfTest {
 public:
  // The first kernel that is wrong.
  std::optional<Flaw> run() {
    const bool own = kernels_in_use().own != nullptr;
    // On both sides of the library's register tiles, its small-matrix path and its cache blocks.
    constexpr Index kShapes[][3] = {{1, 1, 1},    {7, 1, 5},     {301, 1, 67},  {17, 3, 9},     {33, 13, 31},
                                    {64, 64, 64}, {1031, 8, 16}, {5, 259, 130}, {709, 211, 470}};
    for (const auto& [m, n, k] : kShapes) {
      if (!product_is_exact(Op::adjoint, m, n, k)) return Flaw{"GEMM", false};
      if (!product_is_exact(Op::plain, m, n, k)) return Flaw{"GEMM", own && n > 1};
      if (std::same_as<T, float> && kernels_in_use().split && !split_product_is_exact(m, n, k))
        return Flaw{"split bf16 GEMM", true};
    }
    for (const Index d : {1, 7, 37, 130}) {
      if (!copy_and_max_agree(d)) return Flaw{"copy or maximum", true};
      if (!finds_planted_pivots(d)) return Flaw{"pivot search", own};
      if (!solves_from_right(d, 1) || !solves_from_right(d, 45)) return Flaw{"LU solve", own};
      if (!solves(d, 1) || !solves(d, 45)) return Flaw{"LU solve", false};
    }
    return std::nullopt;
  }

 private:
  Matrix<T> integers(Index rows, Index cols) {
    const auto draw = [this] { return float(int(random_() % 7) - 3); };
    Matrix<T> a(rows, cols);
    for (T& entry : std::span(a.data, rows * cols)) {
      entry = draw();
      if constexpr (!std::floating_point<T>) entry.imag(draw());
    }
    return a;
  }

  // Comparing products with this vector costs O(n²), and no weight is zero, so one wrong entry shows.
  Vector weights(Index size) {
    Vector w(size);
    for (Exact& weight : w) weight = double(1 + random_() % 8);
    return w;
  }

  static Vector times(Op op, View<const T> a, const Vector& x) {
    Vector y(op == Op::plain ? a.rows : a.cols);
    for (Index j = 0; j < a.cols; ++j) {
      for (Index i = 0; i < a.rows; ++i) {
        if (op == Op::plain) y[i] += Exact(a(i, j)) * x[j];
        if (op == Op::adjoint) y[j] += std::conj(Exact(a(i, j))) * x[i];
      }
    }
    return y;
  }

  static bool close(const Vector& x, const Vector& y) {
    double difference = 0, size = 1;
    for (std::size_t i = 0; i < x.size(); ++i) {
      difference = worst(difference, std::abs(x[i] - y[i]));
      size = std::max(size, std::abs(y[i]));
    }
    return difference <= 200 * std::numeric_limits<RealOf<T>>::epsilon() * size;
  }

  // Each column has one possible pivot, in a row of its own unless 3 divides `rows`.
  Matrix<T> with_planted_pivots(Index rows, Index d) {
    Matrix<T> a = integers(rows, d);
    for (Index j = 0; j < d; ++j) a(planted_row(rows, j), j) = float(16 * d);
    return a;
  }
  static Index planted_row(Index rows, Index j) { return (3 * j + 1) % rows; }

  // `how` is an Op or a Multiplication.
  bool subtracts_exactly(auto how, Op op, const Matrix<T>& a, const Matrix<T>& b) {
    const Index m = op == Op::plain ? a.rows : a.cols;
    const Matrix<T> frame = integers(m + 3, b.cols);
    const Vector w = weights(b.cols), product = times(op, a, times(Op::plain, b, w));
    Vector expected = times(Op::plain, frame, w);
    for (Index i = 0; i < m; ++i) expected[i + 1] -= product[i];
    subtract_product<T>(frame.row_range(1, m + 1), how, a, b);
    return times(Op::plain, frame, w) == expected;
  }

  bool product_is_exact(Op op, Index m, Index n, Index k) {
    const Matrix<T> a = op == Op::plain ? integers(m, k) : integers(k, m);
    return subtracts_exactly(op, op, a, integers(k, n));
  }

  // The entries of each factor in turn are too long for one bf16 number.
  bool split_product_is_exact(Index m, Index n, Index k) {
    return std::ranges::all_of(std::array{0, 1}, [&](int longer) {
      const Matrix<T> factors[] = {integers(m, k), integers(k, n)};
      for (T& entry : factors[longer].buffer().template as<T>()) entry *= 257;
      return subtracts_exactly(Multiplication::split, Op::plain, factors[0], factors[1]);
    });
  }

  bool copy_and_max_agree(Index d) {
    const Matrix<T> a = integers(d, d), b = Matrix<T>::zeros(d, d);
    a(d - 1, d / 2) = -9;
    copy<T>(a, b);
    return std::equal(a.data, a.data + d * d, b.data) && max_abs<T>(b) == 9;
  }

  bool finds_planted_pivots(Index d) {
    const Index rows = 6 * d + 1;
    std::vector<Index> expected;
    for (Index j = 0; j < d; ++j) expected.push_back(planted_row(rows, j));
    return pivot_order<T>(with_planted_pivots(rows, d)) == expected;
  }

  bool solves(Index d, Index count) {
    const Matrix<T> a = with_planted_pivots(d, d);
    const SquareLu<T> lu(a);
    for (const Op op : {Op::plain, Op::adjoint}) {
      const Matrix<T> x = integers(d, count);
      const Vector w = weights(count), b = times(Op::plain, x, w);
      lu.solve(op, x);
      if (!close(times(op, a, times(Op::plain, x, w)), b)) return false;
    }
    return true;
  }

  bool solves_from_right(Index d, Index count) {
    const Matrix<T> a = with_planted_pivots(d, d);
    const SquareLu<T> lu(a);
    const Matrix<T> x = integers(count, d);
    const Vector w = weights(d), b = times(Op::plain, x, w);
    lu.solve_from_right(x);
    return !lu.singular() && close(times(Op::plain, x, times(Op::plain, a, w)), b);
  }

  std::minstd_rand random_{1};
};

template <Scalar T>
Status test(std::string_view precision) {
  const std::optional<Flaw> flaw = SelfTest<T>().run();
  if (!flaw) return {};
  if (flaw->ours) {
    return error(Code::failed,
                 "This machine computes wrong results in {} ({}) with our own kernels. Test the hardware.",
                 flaw->kernel, precision);
  }
  return error(
      Code::failed,
      "This machine computes wrong results in {} ({}) with OpenBLAS's {} kernels. Set "
      "OPENBLAS_CORETYPE to an older family such as Haswell, upgrade OpenBLAS, or test the hardware.",
      flaw->kernel, precision, blas::core_name());
}

}  // namespace

Status test_kernels() {
  for (const Status& status :
       {test<float>("FP32"), test<double>("FP64"), test<std::complex<float>>("complex64"),
        test<std::complex<double>>("complex128")}) {
    if (!status) return status;
  }
  return {};
}

}  // namespace farsolve::numeric
