/* Uploads 72 MB with 200 MB of address space to spare, and then opens another job. */
#include <farsolve.h>
#include <stdio.h>
#include <sys/resource.h>
#include <unistd.h>

enum { N = 3000, ROWS = 100 };
static double rows[ROWS][N];

static int refused(void) { return fputs(farsolve_message(), stderr), 1; }

int main(void) {
  long pages;
  if (fscanf(fopen("/proc/self/statm", "r"), "%ld", &pages) != 1) return 2;
  setrlimit(RLIMIT_AS, &(struct rlimit){pages * getpagesize() + (200 << 20), RLIM_INFINITY});
  for (int round = 0; round < 2; ++round) {
    farsolve_job job;
    if (farsolve_open(NULL, N, FARSOLVE_REAL, &job)) return refused();
    for (int i = 0; i < (round == 0 ? N : ROWS); i += ROWS) {
      if (farsolve_put(job, i, 0, farsolve_row_major(FARSOLVE_REAL, rows, ROWS, N, N))) return refused();
    }
    if (farsolve_flush(job) || farsolve_delete(job) || farsolve_close(job)) return refused();
  }
  return 0;
}
