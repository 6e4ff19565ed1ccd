/* The fundamental solution of elasticity, for many pairs of points at once. With e the direction from the
 * force to a point of the surface, r the distance and n the normal there, displacement and traction are
 *
 *   U = (ψ·I − χ·e⊗e) / 4πr,      T = (a·(e·n·I + n⊗e) + b·(e·n)·e⊗e + c·e⊗n) / 4πr².
 *
 * A model defines PARTS, which is 2 if it is complex, and after including this, prepare() and radial(). Every
 * entry comes from the loops here, in which no lane depends on another. So its bits are always the same.
 */
#pragma once

#include "mesh.h"

#if defined(__x86_64__) && !defined(__clang__)
#define VECTORISED static __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define VECTORISED static
#endif

enum { RUN = 64, LANES = 8 };

typedef struct {
  double psi, chi, a, b, c;
} Radial;

typedef struct {
  Radial re, im;
} Radials;

static bool prepare(const Mesh* mesh, double parameter);
INLINE Radials radial(double r);

/* Kelvin's, for a force at rest. κ is the square of the ratio of the speeds of shear and of pressure waves.
 */
static Radial at_rest;
static double kappa, shear_pa;

static void prepare_material(const Mesh* mesh) {
  kappa = (1 - 2 * mesh->poisson) / (2 - 2 * mesh->poisson);
  shear_pa = mesh->young_pa / (2 + 2 * mesh->poisson);
  at_rest =
      (Radial){(1 + kappa) / (2 * shear_pa), (kappa - 1) / (2 * shear_pa), -kappa, 3 * (kappa - 1), kappa};
}

typedef enum { T, MINUS_U, T_AT_REST } Kind;

/* Points of the surface, field by field. */
typedef struct {
  _Alignas(64) double x[RUN], y[RUN], z[RUN], nx[RUN], ny[RUN], nz[RUN], weight[RUN];
  double reach[RUN]; /* from nearer than this, the point cannot stand for its element */
  int count;
} Points;

/* of[i][j][part][k] is entry (i, j) for the k-th point, times its weight. */
typedef struct {
  _Alignas(64) double of[3][3][PARTS][RUN], distance[RUN];
} Tensors;

INLINE void set_point(Points* p, int k, Vec place, Vec normal, double weight, double reach) {
  p->x[k] = place.x, p->y[k] = place.y, p->z[k] = place.z, p->weight[k] = weight;
  p->nx[k] = normal.x, p->ny[k] = normal.y, p->nz[k] = normal.z, p->reach[k] = reach;
}

/* own·I + e⊗v + w⊗e */
INLINE void put(Tensors* out, int part, int k, Kind kind, Radial f, Vec e, Vec n, double scale) {
  const bool is_u = kind == MINUS_U;
  const double slope = scale * dot(e, n), own = is_u ? -scale * f.psi : slope * f.a;
  const Vec v = is_u ? times(scale * f.chi, e) : plus(times(slope * f.b, e), times(scale * f.c, n));
  const Vec w = times(scale * f.a, n);
  const Vec x = is_u ? times(e.x, v) : plus(times(e.x, v), times(w.x, e)),
            y = is_u ? times(e.y, v) : plus(times(e.y, v), times(w.y, e)),
            z = is_u ? times(e.z, v) : plus(times(e.z, v), times(w.z, e));
  out->of[0][0][part][k] = x.x + own, out->of[0][1][part][k] = x.y, out->of[0][2][part][k] = x.z;
  out->of[1][0][part][k] = y.x, out->of[1][1][part][k] = y.y + own, out->of[1][2][part][k] = y.z;
  out->of[2][0][part][k] = z.x, out->of[2][1][part][k] = z.y, out->of[2][2][part][k] = z.z + own;
}

INLINE Vec separation(Vec origin, double sign, const Points* p, int64_t k) {
  return minus(times(sign, (Vec){p->x[k], p->y[k], p->z[k]}), times(sign, origin));
}

/* In two loops, since a processor cannot overlap enough roots and quotients if much else waits for each. */
INLINE bool evaluate_as(Kind kind, Vec origin, double sign, const Points* restrict p, Tensors* restrict out) {
  const int count = p->count, padded = (count + LANES - 1) & -LANES;
  int64_t near = 0;
  _Alignas(64) double inverses[RUN];
  for (int64_t k = 0; k < padded; ++k) {
    const double distance = norm(separation(origin, sign, p, k));
    out->distance[k] = distance, inverses[k] = 1 / distance;
    near += (distance < p->reach[k]) & (k < count);
  }
#pragma GCC ivdep
  for (int64_t k = 0; k < padded; ++k) {
    const double inverse = inverses[k];
    const Vec e = times(inverse, separation(origin, sign, p, k)), n = {p->nx[k], p->ny[k], p->nz[k]};
    const double scale = p->weight[k] * (0.25 / M_PI) * (kind == MINUS_U ? inverse : inverse * inverse);
    const Radials f = kind == T_AT_REST ? (Radials){.re = at_rest} : radial(out->distance[k]);
    put(out, 0, k, kind, f.re, e, n, scale);
    if (PARTS == 2) put(out, PARTS - 1, k, kind, f.im, e, n, scale);
  }
  return near > 0;
}

/* For a force at `origin`. If `sign` is -1, the forces are at the points instead, and the surface is at
 * `origin`. Returns whether any point is within its reach. */
VECTORISED bool evaluate(Kind kind, Vec origin, double sign, const Points* restrict p,
                         Tensors* restrict out) {
  if (kind == T) return evaluate_as(T, origin, sign, p, out);
  if (kind == MINUS_U) return evaluate_as(MINUS_U, origin, sign, p, out);
  return evaluate_as(T_AT_REST, origin, sign, p, out);
}
