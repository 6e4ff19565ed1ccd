/* After a failed factorisation, forks while another thread makes calls that look at the stand-in's table.
 * Their order is 0, so the real LAPACK takes no lock of its own. */
#include <pthread.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

void dgetrf_(int*, int*, double*, int*, int*, int*);
void dgetri_(int*, double*, int*, int*, double*, int*, int*);

static int look(void) {
  int none = 0, one = 1, pivot = 1, info;
  double a = 1, work;
  dgetri_(&none, &a, &one, &pivot, &work, &one, &info);
  return info;
}

static void* keep_looking(void* unused) {
  while (look() == 0) {
  }
  return unused;
}

int main(void) {
  static double a[100 * 100];
  int n = 100, pivots[100], info, status;
  pthread_t thread;
  dgetrf_(&n, &n, a, &n, pivots, &info);
  if (info >= 0 || look() != 0 || pthread_create(&thread, NULL, keep_looking, NULL) != 0) return 1;
  for (int child = 0; child < 300; ++child) {
    if (fork() == 0) alarm(60), _exit(look());
    if (wait(&status) < 0 || status != 0) return 2;
  }
  puts("all is well");
  fflush(stdout);
  _exit(0);
}
