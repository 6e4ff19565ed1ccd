// Calls PDGESV without room in the cluster, on a grid with so many rows and at this order. Each further
// argument is a call in which the last process may take so many more MiB, or any number if it is 0. Prints
// INFO, and whether A is as it was. A file of /proc or /sys is read from the folder "root" if that has it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>

void pdgesv_(int*, int*, double*, int*, int*, int*, int*, double*, int*, int*, int*, int*);
int numroc_(int*, int*, int*, int*, int*);
void Cblacs_pinfo(int*, int*), Cblacs_get(int, int, int*), Cblacs_gridinit(int*, const char*, int, int);
void Cblacs_gridinfo(int, int*, int*, int*, int*), Cblacs_exit(int);

static int grid, rows, cols, row, col, rank, ranks, zero = 0, one = 1, tile = 32;

FILE* fopen64(const char* name, const char* mode) {
  FILE* (*const real)(const char*, const char*) = dlsym(RTLD_NEXT, "fopen64");
  char mock[4096];
  snprintf(mock, sizeof mock, "root%s", name);
  FILE* const found = *name == '/' ? real(mock, mode) : NULL;
  return found ? found : real(name, mode);
}

static long data_bytes(void) {
  long pages = 0;
  FILE* const file = fopen("/proc/self/statm", "r");
  if (fscanf(file, "%*d %*d %*d %*d %*d %ld", &pages) != 1) abort();
  fclose(file);
  return pages * 4096;
}

static double* solve(int n, long spare) {
  int down = numroc_(&n, &tile, &row, &zero, &rows), across = numroc_(&n, &tile, &col, &zero, &cols), info;
  int da[9] = {1, grid, n, n, tile, tile, 0, 0, down}, db[9] = {1, grid, n, 1, tile, tile, 0, 0, down};
  double *a = malloc(sizeof *a * down * across), *b = malloc(sizeof *b * down);
  int *pivots = malloc(sizeof *pivots * (down + tile)), is_same = 1;
  srand48(rank + 1);
  for (int i = 0; i < down * across; ++i) a[i] = drand48() - 0.5;
  for (int i = 0; i < down; ++i) b[i] = drand48();
  struct rlimit usual, tight;
  getrlimit(RLIMIT_DATA, &usual);
  tight = usual, tight.rlim_cur = data_bytes() + (spare << 20);
  if (spare && rank == ranks - 1) setrlimit(RLIMIT_DATA, &tight);
  pdgesv_(&n, &one, a, &one, &one, da, pivots, b, &one, &one, db, &info);
  setrlimit(RLIMIT_DATA, &usual);
  srand48(rank + 1);
  for (int i = 0; i < down * across; ++i) is_same &= a[i] == drand48() - 0.5;
  if (rank == 0) printf("%d %s\n", info, is_same ? "same" : "factors");
  free(b), free(pivots);
  return a;
}

int main(int count, char** words) {
  Cblacs_pinfo(&rank, &ranks), Cblacs_get(-1, 0, &grid);
  Cblacs_gridinit(&grid, "R", atoi(words[1]), ranks / atoi(words[1]));
  Cblacs_gridinfo(grid, &rows, &cols, &row, &col);
  // The first fills the quota. In the second, the libraries take the memory that they need only once.
  double* const pinned = solve(300, 0);
  free(solve(600, 0));
  for (int k = 3; k < count; ++k) free(solve(atoi(words[2]), atol(words[k])));
  free(pinned), Cblacs_exit(0);
}
