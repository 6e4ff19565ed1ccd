/* Somigliana's identity, c·u + ∫T·u − ∫U·t = 0, at the centre of each constant element. Unknowns 3e to 3e + 2
 * are element e's displacement u, or its traction t if it is supported. The gauge is an element without area.
 * This has the three functions that farsolve calls. */
#pragma once

#include <farsolve_model.h>
#include <float.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "quadrature.h"

typedef struct {
  Vec centre, normal;
  double area, reach;
} Element;

enum { UNKNOWN, WANTED, KNOWN };

static struct {
  int64_t count, loaded_count, wanted_count;
  const Facet* facets;
  Element* elements;
  bool* supported;
  /* The first unknown of each element, and of those with a load or a displacement. */
  int64_t *all, *loaded;
  /* A rigid translation needs no traction, so c + ∫T over an element itself is minus ∫T over all others. That
   * costs a whole row, and is computed only for the elements that want it. */
  Tensor* others;
  char* state_of_others;
  int64_t* wanted;
} body;

/* Consecutive indices of a request, and the elements that they belong to. */
typedef struct {
  Points points;
  int64_t element[RUN];
  int width, supported; /* how many indices, and supported elements */
  bool is_whole;        /* each element has its three unknowns, in order */
  unsigned char slot[3 * RUN], axis[3 * RUN];
} Run;

INLINE void append(Run* run, int k, int64_t e) {
  const Element* element = &body.elements[e];
  set_point(&run->points, k, element->centre, element->normal, element->area, element->reach);
  run->element[k] = e;
}

/* Takes as many as fit. */
static void gather(Run* run, const int64_t* indices, int64_t available) {
  const int most = available < 3 * RUN ? available : 3 * RUN;
  int width = 0, count = 0, supported = 0;
  for (; width + 3 <= most; width += 3) {
    const int64_t e = (uint64_t)indices[width] / 3;
    if (indices[width] != 3 * e || indices[width + 1] != 3 * e + 1 || indices[width + 2] != 3 * e + 2) break;
    for (int axis = 0; axis < 3; ++axis) run->slot[width + axis] = count, run->axis[width + axis] = axis;
    append(run, count++, e), supported += body.supported[e];
  }
  bool is_whole = true;
  for (int64_t first = -3; width < most; ++width) {
    if ((uint64_t)(indices[width] - first) >= 3) {
      if (count == RUN) break;
      const int64_t e = (uint64_t)indices[width] / 3;
      append(run, count++, e), supported += body.supported[e], first = 3 * e;
    }
    const int axis = indices[width] - first;
    run->slot[width] = count - 1, run->axis[width] = axis;
    is_whole &= width == 3 * (count - 1) + axis;
  }
  run->points.count = count, run->width = width, run->supported = supported;
  run->is_whole = is_whole && width == 3 * count;
}

static Tensor integrate_own(Kind kind, int64_t e) {
  const Element* element = &body.elements[e];
  Tensor own = {0}, rest = {0};
  if (e < body.count) own = integrate_around(kind, element->centre, &body.facets[e].shape, element->normal);
  if (kind == MINUS_U) return own;
  if (e < body.count)
    rest = integrate_around(T_AT_REST, element->centre, &body.facets[e].shape, element->normal);
  if (body.state_of_others[e] == UNKNOWN)
    body.state_of_others[e] = WANTED, body.wanted[body.wanted_count++] = e;
  FOR_EACH_NUMBER(i, j, p)
  own.of[i][j][p] = (own.of[i][j][p] - rest.of[i][j][p]) - body.others[e].of[i][j][p];
  return own;
}

/* Replaces the k-th by the integral over element e. T_AT_REST is only for the sums over the others. */
static void mend(Tensors* tensors, int k, Kind kind, int64_t source, int64_t e) {
  Tensor exact = {0};
  if (source != e) {
    exact =
        integrate_near(kind, body.elements[source].centre, &body.facets[e].shape, body.elements[e].normal);
  } else if (kind != T_AT_REST) {
    exact = integrate_own(kind, e);
  }
  FOR_EACH_NUMBER(i, j, p) tensors->of[i][j][p][k] = exact.of[i][j][p];
}

/* The integrals over a run of elements, for a force at one. Each has the kind kinds[whether it is supported].
 */
static void integrate_across(const Kind kinds[2], int64_t source, const Run* run, Tensors* out) {
  const Vec centre = body.elements[source].centre;
  const Points* points = &run->points;
  const bool most_are_supported = 2 * run->supported > points->count;
  const bool some_are_near = evaluate(kinds[most_are_supported], centre, 1, points, out);
  if (run->supported > 0 && run->supported < points->count && kinds[0] != kinds[1]) {
    Tensors of_the_rest;
    evaluate(kinds[!most_are_supported], centre, 1, points, &of_the_rest);
    for (int k = 0; k < points->count; ++k) {
      if (body.supported[run->element[k]] == most_are_supported) continue;
      FOR_EACH_NUMBER(i, j, p) out->of[i][j][p][k] = of_the_rest.of[i][j][p][k];
    }
  }
  for (int k = 0; some_are_near && k < points->count; ++k) {
    const int64_t e = run->element[k];
    if (out->distance[k] < points->reach[k]) mend(out, k, kinds[body.supported[e]], source, e);
  }
}

/* The integrals over one element, for forces at a run of them. It spoils the run for integrate_across(). */
VECTORISED void integrate_down(Kind kind, Run* sources, int64_t e, Tensors* out) {
  const Element element = body.elements[e];
  Points* p = &sources->points;
  for (int k = 0; k < RUN; ++k)
    set_point(p, k, (Vec){p->x[k], p->y[k], p->z[k]}, element.normal, element.area, element.reach);
  const bool some_are_near = evaluate(kind, element.centre, -1, p, out);
  for (int k = 0; some_are_near && k < p->count; ++k) {
    if (out->distance[k] < element.reach) mend(out, k, kind, sources->element[k], e);
  }
}

typedef struct {
  _Alignas(64) double of[3][3][PARTS][LANES];
} Sums;

VECTORISED void accumulate(Sums* restrict sums, Tensors* restrict terms, int count, double factors[3][RUN]) {
  for (; count % LANES != 0; ++count) {
    FOR_EACH_NUMBER(i, j, p) terms->of[i][j][p][count] = 0;
  }
  for (int k = 0; k < count; k += LANES) {
    FOR_EACH_NUMBER(i, j, p) {
#pragma GCC unroll 1
      for (int l = 0; l < LANES; ++l) sums->of[i][j][p][l] += terms->of[i][j][p][k + l] * factors[j][k + l];
    }
  }
}

/* For each source, at most RUN, the sum of the integrals over the elements of `unknowns`. If `times_given`,
 * their columns are first multiplied by what is given there. */
static void sum_over(const Kind kinds[2], const int64_t* sources, int source_count, const int64_t* unknowns,
                     int64_t count, bool times_given, Tensor* out) {
  static Run run;
  static Sums sums[RUN];
  static _Alignas(64) double factors[3][RUN];
  memset(sums, 0, sizeof sums);
  for (int64_t first = 0; first < count; first += run.width) {
    gather(&run, unknowns + first, count - first);
    for (int k = 0; k < run.points.count; ++k) {
      const Vec factor = times_given ? body.facets[run.element[k]].given : (Vec){1, 1, 1};
      factors[0][k] = factor.x, factors[1][k] = factor.y, factors[2][k] = factor.z;
    }
    for (int s = 0; s < source_count; ++s) {
      Tensors terms;
      integrate_across(kinds, sources[s], &run, &terms);
      accumulate(&sums[s], &terms, run.points.count, factors);
    }
  }
  for (int s = 0; s < source_count; ++s) {
    out[s] = (Tensor){0};
    for (int l = 0; l < LANES; ++l) {
      FOR_EACH_NUMBER(i, j, p) out[s].of[i][j][p] += sums[s].of[i][j][p][l];
    }
  }
}

static void sum_for_the_wanted(void) {
  while (body.wanted_count > 0) {
    const int count = body.wanted_count < RUN ? body.wanted_count : RUN;
    const int64_t* batch = body.wanted + (body.wanted_count -= count);
    Tensor sums[RUN];
    sum_over((const Kind[]){T_AT_REST, T_AT_REST}, batch, count, body.all, body.count, false, sums);
    for (int s = 0; s < count; ++s) body.others[batch[s]] = sums[s], body.state_of_others[batch[s]] = KNOWN;
  }
}

static const Kind of_unknowns[2] = {T, MINUS_U}, of_given[2] = {MINUS_U, T};

VECTORISED void write_row(const Run* restrict run, double from[restrict 3][PARTS][RUN], double* restrict to) {
  const int count = run->points.count, width = run->width;
  if (run->is_whole) {
    for (int k = 0; k < count; ++k) {
      for (int j = 0; j < 3 * PARTS; ++j) to[3 * PARTS * k + j] = from[j / PARTS][j % PARTS][k];
    }
    return;
  }
  for (int c = 0; c < width; ++c) {
    for (int p = 0; p < PARTS; ++p) to[PARTS * c + p] = from[run->axis[c]][p][run->slot[c]];
  }
}

static void write_column(const Run* restrict run, const Tensors* restrict from, int j, double* restrict to,
                         int64_t stride) {
  if (run->is_whole) {
    for (int k = 0; k < run->points.count; ++k, to += 3 * stride) {
      for (int i = 0; i < 3 * PARTS; ++i)
        to[i / PARTS * stride + i % PARTS] = from->of[i / PARTS][j][i % PARTS][k];
    }
    return;
  }
  for (int r = 0; r < run->width; ++r) {
    for (int p = 0; p < PARTS; ++p) to[r * stride + p] = from->of[run->axis[r]][j][p][run->slot[r]];
  }
}

/* With vectors along the rows. */
static void fill_across(const int64_t* rows, int64_t row_count, const int64_t* cols, int64_t col_count,
                        double* out) {
  static Run run;
  static Tensors tensors;
  for (int64_t left = 0; left < col_count; left += run.width) {
    gather(&run, cols + left, col_count - left);
    for (int64_t r = 0; r < row_count; ++r) {
      if (r == 0 || rows[r] / 3 != rows[r - 1] / 3)
        integrate_across(of_unknowns, rows[r] / 3, &run, &tensors);
      write_row(&run, tensors.of[rows[r] % 3], out + PARTS * (r * col_count + left));
    }
  }
}

/* With vectors along the columns, of which there are few. */
static void fill_down(const int64_t* rows, int64_t row_count, const int64_t* cols, int64_t col_count,
                      double* out) {
  static Run run;
  static Tensors tensors;
  for (int64_t top = 0; top < row_count; top += run.width) {
    gather(&run, rows + top, row_count - top);
    for (int64_t c = 0; c < col_count; ++c) {
      const int64_t e = cols[c] / 3, j = cols[c] % 3;
      if (c == 0 || e != cols[c - 1] / 3) integrate_down(of_unknowns[body.supported[e]], &run, e, &tensors);
      write_column(&run, &tensors, j, out + PARTS * (top * col_count + c), PARTS * col_count);
    }
  }
}

void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out) {
  (col_count < 3 * LANES && col_count < row_count ? fill_down : fill_across)(rows, row_count, cols, col_count,
                                                                             out);
  if (body.wanted_count == 0) return;
  /* That has shown which sums it lacks, and they are much cheaper together. */
  sum_for_the_wanted();
  farsolve_model_fill(model, rows, row_count, cols, col_count, out);
}

void farsolve_model_rhs(const farsolve_model* model, const int64_t* rows, int64_t row_count, double* out) {
  (void)model;
  static Run run;
  for (int64_t top = 0; top < row_count; top += run.width) {
    Tensor sums[RUN];
    gather(&run, rows + top, row_count - top);
    sum_over(of_given, run.element, run.points.count, body.loaded, body.loaded_count, true, sums);
    for (int r = 0; r < run.width; ++r) {
      double(*terms)[PARTS] = sums[run.slot[r]].of[run.axis[r]];
      for (int p = 0; p < PARTS; ++p) out[PARTS * (top + r) + p] = -(terms[0][p] + terms[1][p] + terms[2][p]);
    }
  }
}

static Element element_of(const Quad* shape) {
  const Vec across = cross(along_s(shape, 0.5), along_t(shape, 0.5));
  return (Element){centroid(shape), times(1 / norm(across), across), norm(across),
                   centre_from * diameter(shape)};
}

static void* for_each_element(size_t size) {
  void* zeros = calloc(body.count + 1, size);
  if (!zeros) exit(1);
  return zeros;
}

int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model) {
  const Mesh* mesh = data;
  if (!is_mesh(mesh, size)) {
    fprintf(stderr, "the data is not a mesh, as `farsolve example dam N DIR --model` writes it\n");
    return 1;
  }
  prepare_material(mesh);
  if (!prepare(mesh, parameter)) return 1;

  model->n = mesh->n, model->type = PARTS == 2 ? FARSOLVE_COMPLEX : FARSOLVE_REAL;
  body.count = model->n / 3, body.loaded_count = 0, body.facets = mesh->facets;
  body.elements = for_each_element(sizeof(Element)), body.supported = for_each_element(sizeof(bool));
  body.all = for_each_element(sizeof(int64_t)), body.loaded = for_each_element(sizeof(int64_t));
  body.others = for_each_element(sizeof(Tensor)), body.state_of_others = for_each_element(1);
  body.wanted = for_each_element(sizeof(int64_t));
  for (int64_t e = 0; e < body.count; ++e) {
    const Facet* facet = &body.facets[e];
    body.elements[e] = element_of(&facet->shape), body.supported[e] = facet->supported, body.all[e] = 3 * e;
    if (norm(facet->given) > 0) body.loaded[body.loaded_count++] = 3 * e;
  }
  body.elements[body.count] = (Element){.centre = mesh->gauge, .reach = DBL_MIN};

  Vec* points = for_each_element(3 * sizeof(Vec));
  for (int64_t i = 0; i < model->n; ++i) points[i] = body.elements[i / 3].centre;
  model->points = &points->x;
  return 0;
}
