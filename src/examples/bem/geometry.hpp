#pragma once

#include <array>
#include <cmath>

namespace farsolve::examples::bem {

struct Vec {
  double x = 0, y = 0, z = 0;

  [[gnu::always_inline]] double operator[](int axis) const { return axis == 0 ? x : axis == 1 ? y : z; }
};

[[gnu::always_inline]] inline Vec operator+(Vec a, Vec b) { return {a.x + b.x, a.y + b.y, a.z + b.z}; }
[[gnu::always_inline]] inline Vec operator-(Vec a, Vec b) { return {a.x - b.x, a.y - b.y, a.z - b.z}; }
[[gnu::always_inline]] inline Vec operator*(double s, Vec a) { return {s * a.x, s * a.y, s * a.z}; }
[[gnu::always_inline]] inline Vec& operator+=(Vec& a, Vec b) { return a = a + b; }
[[gnu::always_inline]] inline double dot(Vec a, Vec b) { return a.x * b.x + a.y * b.y + a.z * b.z; }
[[gnu::always_inline]] inline Vec cross(Vec a, Vec b) {
  return {a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}
[[gnu::always_inline]] inline double norm(Vec a) { return std::sqrt(dot(a, a)); }

// A 3×3 matrix, by rows.
struct Tensor {
  Vec x, y, z;

  [[gnu::always_inline]] Vec operator[](int axis) const { return axis == 0 ? x : axis == 1 ? y : z; }
};

[[gnu::always_inline]] inline Tensor operator+(const Tensor& a, const Tensor& b) {
  return {a.x + b.x, a.y + b.y, a.z + b.z};
}
[[gnu::always_inline]] inline Tensor operator*(double s, const Tensor& a) {
  return {s * a.x, s * a.y, s * a.z};
}
[[gnu::always_inline]] inline Tensor& operator+=(Tensor& a, const Tensor& b) { return a = a + b; }
[[gnu::always_inline]] inline Vec operator*(const Tensor& a, Vec v) {
  return {dot(a.x, v), dot(a.y, v), dot(a.z, v)};
}
[[gnu::always_inline]] inline Tensor outer(Vec a, Vec b) { return {a.x * b, a.y * b, a.z * b}; }
[[gnu::always_inline]] inline Tensor plus_identity(Tensor a, double s) {
  a.x.x += s;
  a.y.y += s;
  a.z.z += s;
  return a;
}

// A flat convex quadrilateral, anticlockwise from outside the body. It is the image of the unit square:
// s runs from corner 0 to corner 1, and t from corner 0 to corner 3.
struct Quad {
  std::array<Vec, 4> corners;

  Vec at(double s, double t) const {
    const auto& [a, b, c, d] = corners;
    return (1 - t) * ((1 - s) * a + s * b) + t * ((1 - s) * d + s * c);
  }
  Quad part(double s0, double s1, double t0, double t1) const {
    return {{at(s0, t0), at(s1, t0), at(s1, t1), at(s0, t1)}};
  }

  Vec along_s(double t) const { return at(1, t) - at(0, t); }
  Vec along_t(double s) const { return at(s, 1) - at(s, 0); }
  double width() const { return norm(along_s(0.5)); }
  double length() const { return norm(along_t(0.5)); }

  double jacobian(double s, double t) const { return norm(cross(along_s(t), along_t(s))); }
  double area() const { return jacobian(0.5, 0.5); }
  Vec normal() const { return (1 / area()) * cross(along_s(0.5), along_t(0.5)); }
  double diameter() const { return std::max(norm(corners[2] - corners[0]), norm(corners[3] - corners[1])); }

  Vec centroid() const {
    const auto& [a, b, c, d] = corners;
    const double first = norm(cross(b - a, c - a));
    const double second = norm(cross(c - a, d - a));
    return (1 / (3 * (first + second))) * (first * (a + b + c) + second * (a + c + d));
  }
};

}  // namespace farsolve::examples::bem
