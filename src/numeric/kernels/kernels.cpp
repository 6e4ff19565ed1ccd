#include "numeric/kernels/kernels.hpp"

#include <cstring>

#include "core/vectorize.hpp"
#include "numeric/entry.hpp"
#include "numeric/kernels/blas.hpp"
#include "numeric/kernels/complex_kernels.hpp"
#include "numeric/kernels/kernel_choice.hpp"
#include "numeric/kernels/split_product.hpp"

namespace farsolve::numeric {
namespace {

template <Scalar T>
FARSOLVE_VECTORIZED double largest_magnitude(View<const T> a) {
  auto largest = magnitude_bits(RealOf<T>(0));
  for (Index j = 0; j < a.cols; ++j) {
    const T* column = a.column(j);
    for (Index i = 0; i < a.rows; ++i) largest = std::max(largest, magnitude_bits(modulus(column[i])));
  }
  return worst<double>(0, std::bit_cast<RealOf<T>>(largest));
}

// OpenBLAS sums in another order at the ragged edges of C, and cuts the depth by C's size. So it gets only
// whole register tiles, and a depth that it does not cut.
constexpr Index kEvenRows = 48, kEvenCols = 24, kUncutDepth = 256;

template <Scalar T>
Matrix<T> padded(View<const T> a, Index rows, Index cols) {
  const auto frame = Matrix<T>::zeros(rows, cols);
  copy<T>(a, frame.block(0, 0, a.rows, a.cols));
  return frame;
}

template <Scalar T>
void subtract_evenly(View<T> c, In<T> a, In<T> b) {
  if (c.rows == 0 || c.cols == 0) return;
  const Index rows = round_up(c.rows, kEvenRows), cols = round_up(c.cols, kEvenCols);
  if (rows == c.rows && cols == c.cols) {
    for (Index k = 0; k < a.cols; k += kUncutDepth)
      blas::gemm<T>(-1, Op::plain, a.clipped(0, k, kAll, kUncutDepth), b.clipped(k, 0, kUncutDepth, kAll), 1,
                    c);
  } else if (const Index top = rows - kEvenRows; rows > c.rows && top > 0) {
    subtract_evenly<T>(c.row_range(0, top), a.row_range(0, top), b);
    subtract_evenly<T>(c.row_range(top, c.rows), a.row_range(top, c.rows), b);
  } else if (const Index left = cols - kEvenCols; cols > c.cols && left > 0) {
    subtract_evenly<T>(c.col_range(0, left), a, b.col_range(0, left));
    subtract_evenly<T>(c.col_range(left, c.cols), a, b.col_range(left, c.cols));
  } else {
    const Matrix<T> frame = padded<T>(c, rows, cols);
    const Matrix<T> taller = rows > c.rows ? padded<T>(a, rows, a.cols) : Matrix<T>();
    const Matrix<T> wider = cols > c.cols ? padded<T>(b, b.rows, cols) : Matrix<T>();
    subtract_evenly<T>(frame, rows > c.rows ? In<T>(taller) : a, cols > c.cols ? In<T>(wider) : b);
    copy<T>(frame.block(0, 0, c.rows, c.cols), c);
  }
}

// Shorter columns are not worth a call to memmove each.
constexpr Bytes kShortColumn = 256;

// Each column by moves of `Size` bytes, of which the last may overlap the one before.
template <Bytes Size>
void copy_in_moves(View<const std::byte> from, View<std::byte> to) {
  for (Index j = 0; j < from.cols; ++j) {
    for (Bytes i = 0; i + Size < from.rows; i += Size) std::memcpy(&to(i, j), &from(i, j), Size);
    std::memcpy(&to(from.rows - Size, j), &from(from.rows - Size, j), Size);
  }
}

template <class Byte, class T>
View<Byte> as_bytes(View<T> a) {
  return {reinterpret_cast<Byte*>(a.data), a.rows * Bytes(sizeof(T)), a.cols, a.stride * Bytes(sizeof(T))};
}

}  // namespace

template <Scalar T>
void subtract_product(View<T> c, Op op, In<T> a, In<T> b) {
  // Packing A does not pay for a single column.
  if (op == Op::plain && c.cols > 1) return subtract_product<T>(c, Multiplication::full, a, b);
  blas::gemm<T>(-1, op, a, b, 1, c);
}

template <Scalar T>
void subtract_product(View<T> c, Multiplication how, In<T> a, In<T> b) {
  require(a.rows == c.rows && a.cols == b.rows && b.cols == c.cols, "the shapes of a product agree");
  const OwnKernels* own = kernels_in_use().own;
  if constexpr (std::same_as<T, float>) {
    if (how == Multiplication::split && kernels_in_use().split) return split::subtract_product(c, a, b);
    // Where the CPU has AVX2, OpenBLAS may round an entry by its position in C.
    if (!own) own = avx2_kernels();
  }
  if constexpr (std::floating_point<T>) {
    if (own) return own->of<T>().subtract_product(c, a, b);
  } else if (own || std::same_as<T, std::complex<float>>) {
    return subtract_as_real<typename T::value_type>(c, how, a, b);
  }
  subtract_evenly<T>(c, a, b);
}

template <Scalar T>
void copy(In<T> from, View<T> to) {
  require(from.rows == to.rows && from.cols == to.cols, "a copy has the shape of its original");
  if (const Bytes size = from.rows * Bytes(sizeof(T)); 0 < size && size <= kShortColumn) {
    const auto by_moves = size >= 16 ? copy_in_moves<16> : size >= 8 ? copy_in_moves<8> : copy_in_moves<4>;
    return by_moves(as_bytes<const std::byte>(from), as_bytes<std::byte>(to));
  }
  for (Index j = 0; j < from.cols; ++j) std::copy_n(from.column(j), from.rows, to.column(j));
}

template <Scalar T>
double max_abs(View<const T> a) {
  return largest_magnitude(a.rows == a.stride ? View<const T>{a.data, a.rows * a.cols, 1, 0} : a);
}

#define INSTANTIATE(T)                                                      \
  template void subtract_product<T>(View<T>, Op, In<T>, In<T>);             \
  template void subtract_product<T>(View<T>, Multiplication, In<T>, In<T>); \
  template void copy<T>(In<T>, View<T>);                                    \
  template double max_abs<T>(View<const T>);
FARSOLVE_FOR_EACH_SCALAR(INSTANTIATE)

}  // namespace farsolve::numeric
