#include "numeric/kernels/blas.hpp"

#include <cblas.h>
#include <dlfcn.h>

#include <tuple>
#include <utility>
#include <vector>

#include "numeric/kernels/subnormals.hpp"

// Only the threaded builds of OpenBLAS have it.
extern "C" [[gnu::weak]] int blas_thread_shutdown_();

namespace farsolve::numeric::blas {
namespace {

// OpenBLAS starts a thread per core when it is loaded, and they spin before they sleep.
[[gnu::constructor]] void dismiss_thread_pool() {
  openblas_set_num_threads(1);
  if (blas_thread_shutdown_ != nullptr) blas_thread_shutdown_();
}

// An OpenMP build of OpenBLAS goes by the calling thread's own limit instead.
void stay_on_this_thread() {
  static const auto set_limit = reinterpret_cast<void (*)(int)>(::dlsym(RTLD_DEFAULT, "omp_set_num_threads"));
  if (set_limit != nullptr) set_limit(1);
}

blasint narrow(Index size) {
  require(size >= 0 && std::in_range<blasint>(size), "a dimension fits BLAS's integers");
  return blasint(size);
}

template <class T>
blasint leading(View<T> a) {
  return narrow(std::max({a.stride, a.rows, Index(1)}));
}

template <Scalar T>
CBLAS_TRANSPOSE transposition(Op op) {
  if (op == Op::plain) return CblasNoTrans;
  return std::floating_point<T> ? CblasTrans : CblasConjTrans;
}

// CBLAS takes real factors by value and complex ones by address.
template <Scalar T>
auto factor(const T& value) {
  if constexpr (std::floating_point<T>) {
    return value;
  } else {
    return &value;
  }
}

template <Scalar T>
auto routine(auto s, auto d, auto c, auto z) {
  constexpr int index = (std::floating_point<T> ? 0 : 2) + (kSinglePrecision<T> ? 0 : 1);
  return std::get<index>(std::tuple(s, d, c, z));
}

// OpenBLAS's complex gemv and trsv may read one entry past their vector, where a mapping may end. So they get
// a copy with a spare entry. It is empty for real numbers.
template <Scalar T>
std::vector<T> padded_if_complex(In<T> column) {
  if (std::floating_point<T>) return {};
  std::vector<T> padded(column.rows + 1);
  std::copy_n(column.data, column.rows, padded.begin());
  return padded;
}

}  // namespace

template <Scalar T>
void gemm(T alpha, Op op, In<T> a, In<T> b, T beta, View<T> c) {
  const auto [outer, inner] = op == Op::plain ? std::pair(a.rows, a.cols) : std::pair(a.cols, a.rows);
  require(outer == c.rows && inner == b.rows && b.cols == c.cols, "the shapes of a product agree");
  if (c.rows == 0 || c.cols == 0) return;
  stay_on_this_thread();
  [[maybe_unused]] const SubnormalMode<T> mode{};
  if (c.cols == 1 && inner > 0) {
    const std::vector<T> padded = padded_if_complex<T>(b);
    routine<T>(cblas_sgemv, cblas_dgemv, cblas_cgemv, cblas_zgemv)(
        CblasColMajor, transposition<T>(op), narrow(a.rows), narrow(a.cols), factor(alpha), a.data,
        leading(a), padded.empty() ? b.data : padded.data(), 1, factor(beta), c.data, 1);
  } else {
    routine<T>(cblas_sgemm, cblas_dgemm, cblas_cgemm, cblas_zgemm)(
        CblasColMajor, transposition<T>(op), CblasNoTrans, narrow(c.rows), narrow(c.cols), narrow(inner),
        factor(alpha), a.data, leading(a), b.data, leading(b), factor(beta), c.data, leading(c));
  }
}

template <Scalar T>
void trsm(Triangle triangle, Op op, In<T> a, View<T> b) {
  require(a.rows == a.cols && a.rows == b.rows, "the shapes of a triangular solve agree");
  if (b.rows == 0 || b.cols == 0) return;
  stay_on_this_thread();
  const auto half = triangle == Triangle::upper ? CblasUpper : CblasLower;
  const auto diagonal = triangle == Triangle::upper ? CblasNonUnit : CblasUnit;
  const T one = 1;
  if (b.cols == 1) {
    std::vector<T> padded = padded_if_complex<T>(b);
    routine<T>(cblas_strsv, cblas_dtrsv, cblas_ctrsv, cblas_ztrsv)(
        CblasColMajor, half, transposition<T>(op), diagonal, narrow(a.rows), a.data, leading(a),
        padded.empty() ? b.data : padded.data(), 1);
    if (!padded.empty()) std::copy_n(padded.begin(), b.rows, b.data);
  } else {
    routine<T>(cblas_strsm, cblas_dtrsm, cblas_ctrsm, cblas_ztrsm)(
        CblasColMajor, CblasLeft, half, transposition<T>(op), diagonal, narrow(b.rows), narrow(b.cols),
        factor(one), a.data, leading(a), b.data, leading(b));
  }
}

const char* core_name() { return openblas_get_corename(); }

#define INSTANTIATE(T)                                    \
  template void gemm<T>(T, Op, In<T>, In<T>, T, View<T>); \
  template void trsm<T>(Triangle, Op, In<T>, View<T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric::blas
