/* Uses OpenSSL, loads the library, and joins a thread that is in a call when OpenSSL's cleanup is due. */
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <pthread.h>
#include <stdlib.h>
#include <unistd.h>

static void* library;
static pthread_t thread;
static _Atomic int has_job, stops;

static void* work(void* unused) {
  int (*open_job)(const char*, long, int, long*) = dlsym(library, "farsolve_open");
  int (*wait_for)(long, double) = dlsym(library, "farsolve_wait");
  long job;
  if (open_job(NULL, 2, 1, &job)) _exit(1);
#ifdef IN_AN_OUTAGE
  puts("open"), fflush(stdout), getchar();
  has_job = 2, wait_for(job, -1);
#endif
  for (has_job = 1; !stops; ++has_job) wait_for(job, 0.2);
  return unused;
}

static void join(void) { stops = 1, pthread_join(thread, NULL), puts("joined"); }

int main(int count, char** words) {
  atexit(join);
  SSL_CTX_free(SSL_CTX_new(TLS_client_method()));
  library = dlopen(words[count - 1], RTLD_NOW);
  pthread_create(&thread, NULL, work, NULL);
  while (has_job < 2) usleep(1000);
  usleep(100000); /* only so that the call is likely to be under way */
  return 7;
}
