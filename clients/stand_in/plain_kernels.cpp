// The little that the verdict asks of the service's kernels, which rest on a BLAS and on protobuf. A stand-in
// must bring neither into a program.
#include "numeric/entry.hpp"
#include "numeric/kernels/narrow_product.hpp"

namespace farsolve {

void validate(bool holds, std::string_view claim) { require(holds, claim); }

namespace numeric {

template <Scalar T>
void subtract_product(View<T> c, Op op, In<T> a, In<T> b) {
  for (Index k = 0; k < c.cols; ++k) {
    for (Index j = 0; j < a.cols; ++j) {
      for (Index i = 0; i < a.rows; ++i)
        op == Op::plain ? c(i, k) -= a(i, j) * b(j, k) : c(j, k) -= T(conjugate(a(i, j))) * b(i, k);
    }
  }
}

template <Scalar T>
void subtract_narrow_product(View<T> c, Op op, In<T> a, In<T> b) {
  subtract_product<T>(c, op, a, b);
}

template <Scalar T>
void copy(In<T> from, View<T> to) {
  for (Index j = 0; j < from.cols; ++j) std::copy_n(from.column(j), from.rows, to.column(j));
}

template <Scalar T>
double max_abs(View<const T> a) {
  double largest = 0;
  for (Index j = 0; j < a.cols; ++j) {
    for (Index i = 0; i < a.rows; ++i) largest = worst<double>(largest, modulus(a(i, j)));
  }
  return largest;
}

#define INSTANTIATE(T)                                                 \
  template void subtract_product<T>(View<T>, Op, In<T>, In<T>);        \
  template void subtract_narrow_product<T>(View<T>, Op, In<T>, In<T>); \
  template void copy<T>(In<T>, View<T>);                               \
  template double max_abs<T>(View<const T>);
FARSOLVE_FOR_EACH_ENTRY(INSTANTIATE)

}  // namespace numeric
}  // namespace farsolve
