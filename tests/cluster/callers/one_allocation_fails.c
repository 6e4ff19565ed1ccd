/* The argv[1]-th allocation of the caller's thread fails in a flush, which is then repeated. */
#include <farsolve.h>
#include <stdlib.h>

void* __libc_malloc(size_t size);

static _Thread_local long left;
void* malloc(size_t size) { return left && --left == 0 ? NULL : __libc_malloc(size); }

int main(int count, char** arguments) {
  farsolve_job job;
  const double a[] = {1, 0, 0, 1};
  if (count != 2 || farsolve_open(NULL, 2, FARSOLVE_REAL, &job)) return 1;
  if (farsolve_put(job, 0, 0, farsolve_row_major(FARSOLVE_REAL, a, 2, 2, 2))) return 2;
  left = atol(arguments[1]);
  const int code = farsolve_flush(job);
  left = 0;
  if (code != FARSOLVE_OK && (code != FARSOLVE_UNAVAILABLE || farsolve_flush(job))) return 3;
  return farsolve_delete(job);
}
