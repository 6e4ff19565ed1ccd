#pragma once

#include <span>

#include "numeric/matrix.hpp"
#include "numeric/range.hpp"

// What lets one text serve real and complex systems.
namespace farsolve::numeric {

using Complex = std::complex<double>;

// Of A, b and x. The factors may be of a Scalar with half the digits.
template <class E>
concept Entry = std::same_as<E, double> || std::same_as<E, Complex>;

#define FARSOLVE_FOR_EACH_ENTRY(F) F(double) F(Complex)

template <Scalar T>
using EntryOf = std::conditional_t<std::floating_point<T>, double, Complex>;
template <Entry E>
using LowPrecision = std::conditional_t<std::floating_point<E>, float, std::complex<float>>;
template <class T>
inline constexpr Index kRealsIn = sizeof(T) / sizeof(RealOf<T>);

// Each complex row becomes a row of real parts and one of imaginary parts.
template <class T>
auto as_reals(View<T> a) {
  using Real = std::conditional_t<std::is_const_v<T>, const RealOf<T>, RealOf<T>>;
  return View<Real>{reinterpret_cast<Real*>(a.data), a.rows * kRealsIn<T>, a.cols, a.stride * kRealsIn<T>};
}

template <class T>
auto as_reals(std::span<T> entries) {
  const auto column = as_reals(View<T>{entries.data(), std::ssize(entries), 1, 0});
  return std::span(column.data, column.rows);
}

inline Wide widened(double x) { return x; }
inline std::complex<Wide> widened(Complex z) { return z; }

inline double conjugate(double x) { return x; }
inline Complex conjugate(Complex z) { return std::conj(z); }

template <std::floating_point Real>
Real modulus(Real x) {
  return std::abs(x);
}

// Like hypot, it squares nothing large or small, and unlike it, it vectorizes. A NaN stays one.
template <std::floating_point Real>
[[gnu::always_inline]] inline Real modulus(Real re, Real im) {
  constexpr Real kLeast = std::numeric_limits<Real>::denorm_min();
  const Real a = std::abs(re), b = std::abs(im), larger = a > b ? a : b, smaller = a > b ? b : a;
  const Real ratio = smaller / (larger > kLeast ? larger : kLeast);
  return larger * std::sqrt(1 + ratio * ratio);
}

template <std::floating_point Real>
[[gnu::always_inline]] inline Real modulus(const std::complex<Real>& z) {
  return modulus(z.real(), z.imag());
}

inline double sign(double x) { return x < 0 ? -1 : 1; }
inline Complex sign(Complex z) { return z == 0.0 ? 1 : z / modulus(z); }

// Here the squares are in range.
inline Wide modulus(const std::complex<Wide>& z) {
  return std::sqrt(z.real() * z.real() + z.imag() * z.imag());
}

}  // namespace farsolve::numeric
