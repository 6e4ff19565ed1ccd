/* Integrals of the kernel over an element that is near to the force, or contains it. */
#pragma once

#include "kernel.h"

typedef struct {
  double of[3][3][PARTS];
} Tensor;

#define FOR_EACH_NUMBER(i, j, p) \
  for (int i = 0; i < 3; ++i)    \
    for (int j = 0; j < 3; ++j)  \
      for (int p = 0; p < PARTS; ++p)

typedef struct {
  int count;
  double at[3], weight[3];
} Rule;

static const Rule gauss2 = {2, {0.21132486540518713, 0.7886751345948129}, {0.5, 0.5}};
static const Rule gauss3 = {3, {0.1127016653792583, 0.5, 0.8872983346207417}, {5. / 18, 8. / 18, 5. / 18}};
/* The least distance, in diameters, at which each rule is good to about 1e-4. */
static const double centre_from = 6, gauss2_from = 3, gauss3_from = 1.2;

/* The one that is under way. Its points wait until there is a run of them. */
static struct {
  Kind kind;
  Vec normal;
  Points waiting;
  Tensor sum;
} integral;

static void begin_integral(Kind kind, Vec normal) {
  integral.kind = kind, integral.normal = normal, integral.sum = (Tensor){0};
}

static Tensor sum_waiting(void) {
  Tensors terms;
  evaluate(integral.kind, (Vec){0, 0, 0}, 1, &integral.waiting, &terms);
  Tensor sum = integral.sum;
  for (int k = 0; k < integral.waiting.count; ++k) {
    FOR_EACH_NUMBER(i, j, p) sum.of[i][j][p] += terms.of[i][j][p][k];
  }
  integral.waiting.count = 0;
  return integral.sum = sum;
}

INLINE void add_point(Vec r, double weight) {
  if (integral.waiting.count == RUN) sum_waiting();
  set_point(&integral.waiting, integral.waiting.count++, r, integral.normal, weight, 0);
}

INLINE void add_by_rule(const Rule* rule, Vec source, const Quad* quad) {
  const Quad q = *quad;
  for (int i = 0; i < rule->count; ++i) {
    for (int j = 0; j < rule->count; ++j) {
      const double s = rule->at[i], t = rule->at[j];
      const double jacobian = dot(cross(along_s(&q, t), along_t(&q, s)), integral.normal);
      add_point(minus(at(&q, s, t), source), rule->weight[i] * rule->weight[j] * jacobian);
    }
  }
}

/* Halves the element until each piece is far enough for a rule. */
static void add_pieces(Vec source, const Quad* q) {
  const double diameters = norm(minus(at(q, 0.5, 0.5), source)) / diameter(q);
  if (diameters >= gauss2_from) {
    add_by_rule(&gauss2, source, q);
  } else if (diameters >= gauss3_from) {
    add_by_rule(&gauss3, source, q);
  } else {
    const bool wide = norm(along_s(q, 0.5)) > norm(along_t(q, 0.5));
    const Quad first = wide ? part(q, 0, 0.5, 0, 1) : part(q, 0, 1, 0, 0.5);
    const Quad second = wide ? part(q, 0.5, 1, 0, 1) : part(q, 0, 1, 0.5, 1);
    add_pieces(source, &first), add_pieces(source, &second);
  }
}

static Tensor integrate_near(Kind kind, Vec source, const Quad* q, Vec normal) {
  begin_integral(kind, normal);
  add_pieces(source, q);
  return sum_waiting();
}

/* The triangle between the force, at the origin, and a piece of an edge. Its Jacobian cancels a kernel's 1/r.
 */
static void add_wedge(Vec from, Vec to) {
  const Vec middle = times(0.5, plus(from, to));
  if (norm(middle) < gauss2_from * norm(minus(to, from))) {
    add_wedge(from, middle), add_wedge(middle, to);
    return;
  }
  const double twice_area = norm(cross(from, minus(to, from)));
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j < 3; ++j) {
      add_point(times(gauss3.at[j], between(from, to, gauss3.at[i])),
                gauss3.weight[i] * gauss3.weight[j] * gauss3.at[j] * twice_area);
    }
  }
}

/* Of T it has no limit, but that of T − T_AT_REST has. */
static Tensor integrate_around(Kind kind, Vec source, const Quad* q, Vec normal) {
  const Vec a = minus(q->a, source), b = minus(q->b, source), c = minus(q->c, source),
            d = minus(q->d, source);
  begin_integral(kind, normal);
  add_wedge(a, b), add_wedge(b, c), add_wedge(c, d), add_wedge(d, a);
  return sum_waiting();
}
