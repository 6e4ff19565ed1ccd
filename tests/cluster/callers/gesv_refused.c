/* Prints pzgesv's INFO for systems that are refused. It is a grid of one process, and so its own BLACS. */
#include <farsolve.h>
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

void pzgesv_(const int* n, const int* nrhs, double* a, const int* ia, const int* ja, const int* desca,
             int* ipiv, double* b, const int* ib, const int* jb, const int* descb, int* info);

void Cblacs_gridinfo(int context, int* rows, int* columns, int* row, int* column) {
  *rows = *columns = 1, *row = *column = 0;
}
void Cigamx2d() {}
void Cdgsum2d() {}
void Cdgebs2d() {}
void Cdgebr2d() {}

#ifdef NO_ROOM_FOR_A
/* As on a cluster whose disks are too small for the pieces. */
int farsolve_flush(farsolve_job job) { return FARSOLVE_INVALID; }
#endif

/* n is 1. The two numbers are the imaginary parts of A and of B's last entry. */
static void solve(int nrhs, double in_a, double in_b) {
  const int one = 1, desca[] = {1, 0, 1, 1, 1, 1, 0, 0, 1}, descb[] = {1, 0, 1, nrhs, 1, 1, 0, 0, 1};
  double a[] = {1, in_a}, *b = calloc(nrhs, 2 * sizeof *b);
  int pivots[2], info;
  b[2 * nrhs - 1] = in_b;
  pzgesv_(&one, &nrhs, a, &one, &one, desca, pivots, b, &one, &one, descb, &info);
  printf("%d\n", info);
  free(b);
}

int main(void) {
  solve((1 << 25) + 1, 0, 0);
  solve(3, 0, INFINITY);
  solve(3, NAN, 0);
}
