/* The surface of an elastic body, as `farsolve example NAME N DIR --model` writes it: only float64 numbers.
 */
#pragma once

#include <math.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define INLINE static inline __attribute__((always_inline))

typedef struct {
  double x, y, z;
} Vec;

/* Flat and convex, with its corners anticlockwise from outside. s runs from a to b, and t from a to d. */
typedef struct {
  Vec a, b, c, d;
} Quad;

typedef struct {
  Quad shape;
  double supported; /* 1 or 0 */
  Vec given;        /* its displacement in metres if it is supported, and otherwise its traction in pascals */
} Facet;

typedef struct {
  double n, young_pa, poisson, density, damping;
  Vec gauge;      /* a point inside, whose displacement is the last n % 3 unknowns */
  Facet facets[]; /* n / 3 */
} Mesh;

INLINE bool is_mesh(const Mesh* mesh, size_t size) {
  return size >= sizeof(Mesh) && mesh->n >= 3 && mesh->n < 1e9 &&
         size == sizeof(Mesh) + (size_t)mesh->n / 3 * sizeof(Facet);
}

INLINE Vec plus(Vec a, Vec b) { return (Vec){a.x + b.x, a.y + b.y, a.z + b.z}; }
INLINE Vec minus(Vec a, Vec b) { return (Vec){a.x - b.x, a.y - b.y, a.z - b.z}; }
INLINE Vec times(double s, Vec a) { return (Vec){s * a.x, s * a.y, s * a.z}; }
INLINE Vec between(Vec a, Vec b, double s) { return plus(times(1 - s, a), times(s, b)); }
INLINE Vec cross(Vec a, Vec b) {
  return (Vec){a.y * b.z - a.z * b.y, a.z * b.x - a.x * b.z, a.x * b.y - a.y * b.x};
}
INLINE double dot(Vec a, Vec b) { return a.x * b.x + a.y * b.y + a.z * b.z; }
INLINE double norm(Vec a) { return sqrt(dot(a, a)); }

INLINE Vec at(const Quad* q, double s, double t) {
  return between(between(q->a, q->b, s), between(q->d, q->c, s), t);
}
INLINE Vec along_s(const Quad* q, double t) { return minus(between(q->b, q->c, t), between(q->a, q->d, t)); }
INLINE Vec along_t(const Quad* q, double s) { return minus(between(q->d, q->c, s), between(q->a, q->b, s)); }

INLINE Quad part(const Quad* q, double s0, double s1, double t0, double t1) {
  return (Quad){at(q, s0, t0), at(q, s1, t0), at(q, s1, t1), at(q, s0, t1)};
}

INLINE double diameter(const Quad* q) {
  const Vec one = minus(q->c, q->a), other = minus(q->d, q->b);
  return norm(dot(one, one) > dot(other, other) ? one : other);
}

INLINE Vec centroid(const Quad* q) {
  const Vec diagonal = minus(q->c, q->a);
  const double first = norm(cross(minus(q->b, q->a), diagonal)),
               second = norm(cross(diagonal, minus(q->d, q->a)));
  return times(1 / (3 * (first + second)),
               plus(times(first, plus(plus(q->a, q->b), q->c)), times(second, plus(plus(q->a, q->c), q->d))));
}
