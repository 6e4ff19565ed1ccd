#pragma once

#include <algorithm>
#include <complex>
#include <concepts>
#include <type_traits>

#include "core/buffer.hpp"
#include "core/validation.hpp"

namespace farsolve::numeric {

template <class T>
concept Scalar = std::same_as<T, float> || std::same_as<T, double> || std::same_as<T, std::complex<float>> ||
    std::same_as<T, std::complex<double>>;

#define FARSOLVE_FOR_EACH_SCALAR(F) F(float) F(double) F(std::complex<float>) F(std::complex<double>)

template <class T>
using RealOf = decltype(std::abs(T{}));

// More rows or columns than any matrix has.
inline constexpr Index kAll = Index(1) << 60;

// A window on column-major elements that someone else owns.
template <class T>
struct View {
  T* data = nullptr;
  Index rows = 0;
  Index cols = 0;
  Index stride = 0;  // from one column to the next

  T& operator()(Index i, Index j) const { return data[i + j * stride]; }
  T* column(Index j) const { return data + j * stride; }
  View block(Index row, Index col, Index height, Index width) const {
    return {data + row + col * stride, height, width, stride};
  }
  // As much of that block as lies inside the window.
  View clipped(Index row, Index col, Index height, Index width) const {
    row = std::min(row, rows), col = std::min(col, cols);
    return block(row, col, std::min(height, rows - row), std::min(width, cols - col));
  }
  View row_range(Index first, Index end) const { return block(first, 0, end - first, cols); }
  View col_range(Index first, Index end) const { return block(0, first, rows, end - first); }
  operator View<const T>() const requires(!std::is_const_v<T>) { return {data, rows, cols, stride}; }
};

// An input whose scalar type is deduced from the other arguments, so that a View<T> converts to it.
template <class T>
using In = std::type_identity_t<View<const T>>;

// A dense column-major matrix in a Buffer, so that it can be sent as it is. Copies share the elements.
template <class T>
class Matrix : public View<T> {
 public:
  Matrix() = default;
  Matrix(Index rows, Index cols) : Matrix(Buffer::allocate(rows * cols * Index(sizeof(T))), rows, cols) {}
  Matrix(Buffer buffer, Index rows, Index cols)
      : View<T>{reinterpret_cast<T*>(buffer.data()), rows, cols, rows}, buffer_(std::move(buffer)) {
    // The buffer, or the shape, may have come in a message.
    validate(rows >= 0 && cols >= 0 && (rows == 0 || cols <= buffer_.size() / Index(sizeof(T)) / rows),
             "a matrix has all its elements");
  }

  static Matrix zeros(Index rows, Index cols) {
    Matrix result(rows, cols);
    std::fill_n(result.data, rows * cols, T{});
    return result;
  }
  static Matrix copy_of(View<const T> source) {
    Matrix result(source.rows, source.cols);
    for (Index j = 0; j < source.cols; ++j) std::copy_n(source.column(j), source.rows, result.column(j));
    return result;
  }

  const Buffer& buffer() const { return buffer_; }

 private:
  Buffer buffer_;
};

// Row i of the result is row rows[i] − origin of `from`.
template <class T>
Matrix<T> gather_rows(View<const T> from, const auto& rows, Index origin = 0) {
  Matrix<T> result(std::ssize(rows), from.cols);
  for (Index j = 0; j < from.cols; ++j) {
    for (Index i = 0; i < result.rows; ++i) result(i, j) = from(rows[i] - origin, j);
  }
  return result;
}

// The reverse, except that it adds.
template <class T>
void add_to_rows(View<T> to, const auto& rows, In<T> gathered, Index origin = 0) {
  for (Index j = 0; j < to.cols; ++j) {
    for (Index i = 0; i < gathered.rows; ++i) to(rows[i] - origin, j) += gathered(i, j);
  }
}

// A few columns at a time, so that each cache line is used whole.
template <class T>
void transpose(In<T> from, View<T> to) {
  constexpr Index kRun = 16;
  for (Index first = 0; first < from.cols; first += kRun) {
    const Index end = std::min(first + kRun, from.cols);
    for (Index i = 0; i < from.rows; ++i) {
      for (Index j = first; j < end; ++j) to(j, i) = from(i, j);
    }
  }
}

template <class T>
Matrix<T> transposed(View<const T> source) {
  Matrix<T> result(source.cols, source.rows);
  transpose<T>(source, result);
  return result;
}

}  // namespace farsolve::numeric
