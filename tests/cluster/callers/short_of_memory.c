/* Solves a system with only argv[1] MB of address space to spare, in blocks of argv[2] columns. A call that
 * is refused is repeated once the limit has been lifted. Prints how many were. */
#include <farsolve.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <unistd.h>

enum { N = 800 };
static double a[N][N], b[N], x[N];
static struct rlimit usual;
static int refusals;

static int must_repeat(int code) {
  if (code == FARSOLVE_OK) return 0;
  fprintf(stderr, "%d: %s\n", code, farsolve_message());
  if (code != FARSOLVE_UNAVAILABLE || !*farsolve_message() || ++refusals > 2) exit(1);
  setrlimit(RLIMIT_AS, &usual);
  return 1;
}

int main(int count, char** arguments) {
  long pages;
  if (count != 3 || fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 2;
  const int width = atoi(arguments[2]);
  for (int i = 0; i < N; ++i) {
    for (int j = 0; j < N; ++j) b[i] += a[i][j] = i == j ? N : 1.0 / (1 + abs(i - j) + getpid() % 97);
  }
  getrlimit(RLIMIT_AS, &usual);
  setrlimit(RLIMIT_AS, &(struct rlimit){pages * getpagesize() + (atol(arguments[1]) << 20), usual.rlim_max});

  farsolve_job job;
  while (must_repeat(farsolve_open(NULL, N, FARSOLVE_REAL, &job))) continue;
  for (int j = 0; j < N; j += width) {
    const farsolve_array block = farsolve_row_major(FARSOLVE_REAL, &a[0][j], N, width, N);
    while (must_repeat(farsolve_put(job, 0, j, block))) continue;
  }
  while (must_repeat(farsolve_commit(job, farsolve_vector(FARSOLVE_REAL, b, N)))) continue;
  while (must_repeat(farsolve_result(job, farsolve_vector(FARSOLVE_REAL, x, N)))) continue;
  while (must_repeat(farsolve_delete(job))) continue;
  for (int i = 0; i < N; ++i) {
    if (!(x[i] > 1 - 1e-6 && x[i] < 1 + 1e-6)) return 3;
  }
  printf("%d\n", refusals);
  return farsolve_close(job);
}
