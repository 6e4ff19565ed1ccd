/* A model is a program that computes entries of A wherever farsolve needs them. You write the functions
 * below, and the library has main(). See models.md.
 *
 *     cc -static model.c $(pkg-config --cflags --libs farsolve-model)
 *
 * It runs in one thread, and can open no file. An entry must have the same bits whenever it is asked for, and
 * whatever else is asked for with it. Indices count from 0. */
#ifndef FARSOLVE_MODEL_H
#define FARSOLVE_MODEL_H

#include <stddef.h>
#include <stdint.h>

#include "farsolve.h"

#ifdef __cplusplus
extern "C" {
#endif

/* It starts as zeros. */
typedef struct {
  int64_t n;
  int type; /* FARSOLVE_REAL, the default, or FARSOLVE_COMPLEX: two numbers, the real part first */
  const double* points; /* x, y, z for each unknown, or NULL. With them, far fewer entries are asked for. */
  void* state;          /* yours */
  int64_t rhs_count;    /* the columns of b that farsolve_model_rhs computes, if more than one */
} farsolve_model;

/* Returns 0, or prints why not and returns anything else. `data` is aligned, is followed by a zero byte, and
 * stays valid. */
int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model);

/* Writes all of A[rows, cols], row after row. The indices come in any order, and may repeat. */
void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out);

/* Optional. Writes b[rows, :], row after row, in A's type. */
void farsolve_model_rhs(const farsolve_model* model, const int64_t* rows, int64_t row_count, double* out);

#ifdef __cplusplus
}
#endif
#endif
