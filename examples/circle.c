/* The charge on a conducting circle of radius 1/2 at potential 1, by n boundary elements. A callback computes
 * the matrix a few rows at a time, so it is never held whole.
 *
 *   cc circle.c $(pkg-config --cflags --libs farsolve) -lm -o circle */
#include <farsolve.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { n = 600 };

/* The potential at the middle of element i, of a unit density on element j. */
static double influence(int64_t i, int64_t j) {
  const double length = M_PI / n, distance = fabs(sin(M_PI * (double)(i - j) / n));
  return -length / (2 * M_PI) * (i == j ? log(length / 2) - 1 : log(distance));
}

static int assemble(void* context, int64_t first_row, int64_t first_col, farsolve_array block) {
  (void)context;
  double* entries = block.data;
  for (int64_t i = 0; i < block.rows; ++i) {
    for (int64_t j = 0; j < block.cols; ++j)
      entries[i * block.cols + j] = influence(first_row + i, first_col + j);
  }
  return 0;
}

static void check(int code) {
  if (code == FARSOLVE_OK) return;
  fprintf(stderr, "farsolve: %s\n", farsolve_message());
  exit(code);
}

int main(void) {
  double potential[n], density[n], charge = 0;
  for (int i = 0; i < n; ++i) potential[i] = 1;

  farsolve_job job;
  check(farsolve_open(NULL, n, FARSOLVE_REAL, &job));
  check(farsolve_fill(job, 0, 0, n, n, FARSOLVE_ROW_MAJOR, assemble, NULL));
  check(farsolve_commit(job, farsolve_vector(FARSOLVE_REAL, potential, n)));
  check(farsolve_result(job, farsolve_vector(FARSOLVE_REAL, density, n)));
  check(farsolve_close(job));

  for (int i = 0; i < n; ++i) charge += density[i] * M_PI / n;
  printf("charge %.2f\n", charge); /* near 2 pi / log 2 */
}
