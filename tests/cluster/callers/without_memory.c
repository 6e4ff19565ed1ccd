/* Calls the library while every allocation fails. With an argument, that is its first call. */
#include <farsolve.h>
#include <stdio.h>

void* __libc_malloc(size_t size);
void* __libc_calloc(size_t count, size_t size);

static _Atomic int exhausted;
void* malloc(size_t size) { return exhausted ? NULL : __libc_malloc(size); }
void* calloc(size_t count, size_t size) { return exhausted ? NULL : __libc_calloc(count, size); }

int main(int count, char** arguments) {
  (void)arguments;
  farsolve_job job;
  exhausted = count > 1;
  if (farsolve_open(NULL, 2, FARSOLVE_REAL, &job)) return exhausted ? 0 : 1;
  const double a[] = {1, 0, 0, 1};
  exhausted = 1;
  if (farsolve_put(job, 0, 0, farsolve_row_major(FARSOLVE_REAL, a, 2, 2, 2)) != FARSOLVE_UNAVAILABLE)
    return 2;
  if (farsolve_commit(job, farsolve_vector(FARSOLVE_REAL, a, 2)) != FARSOLVE_UNAVAILABLE) return 3;
  const char* const message = farsolve_message();
  farsolve_close(job);
  exhausted = 0;
  return puts(message) < 0;
}
