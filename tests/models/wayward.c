/* A model for tests. Its data is the text "N DEED [ARGUMENT]". With the deed `real` or `complex` it is sound:
 *   A[i, j] = (i == j ? 4 + parameter : 0) + 1 / (1 + (i - j)² + i / N),  and if complex, the imaginary part
 * (i - j) / N², b[i, k] = 1 + k + i % 7, with as many columns as the argument says, and unknown i lies at (i,
 * 0, 1). Any other deed is done whenever the last row is asked for, or at once if it begins with `open-`. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <farsolve_model.h>
#include <fcntl.h>
#include <math.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

static char whole_deed[64], argument[1024];
static const char* deed = whole_deed;
static double shift;
static void* volatile held;

static int is(const char* name) { return strcmp(deed, name) == 0; }
static void report(long result) { printf("%s\n", result < 0 ? "refused" : "ALLOWED"); }
static void take_memory(size_t mebibytes) { held = memset(malloc(mebibytes << 20), 1, mebibytes << 20); }
static void* nothing(void* none) { return none; }

static long connect_to_port(void) {
  const struct sockaddr_in address = {AF_INET, htons(atoi(argument)), {htonl(INADDR_LOOPBACK)}, {0}};
  const int link = socket(AF_INET, SOCK_STREAM, 0);
  return link < 0 ? link : connect(link, (const struct sockaddr*)&address, sizeof address);
}

static void try_a_guard(void) {
  char byte;
  pthread_t thread;
  if (is("read-file")) report(open(argument, O_RDONLY));
  if (is("make-file")) report(open(argument, O_WRONLY | O_CREAT, 0600));
  if (is("erase-file")) report(unlink(argument));
  if (is("read-descriptor")) report(read(atoi(argument), &byte, 1));
  if (is("write-data")) report(write(6, "9", 1));
  if (is("connect")) report(connect_to_port());
  if (is("signal")) report(kill(atoi(argument), 0));
  if (is("thread")) report(-pthread_create(&thread, NULL, nothing, NULL));
  if (is("outlive")) report(prctl(PR_SET_PDEATHSIG, 0));
  if (is("set-limit")) report(setrlimit(RLIMIT_CORE, &(struct rlimit){0, 0}));
  if (is("share-memory")) report((long)mmap(NULL, 4096, PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, 5, 0));
  if (is("fork")) {
    const pid_t child = fork();
    child == 0 ? _exit(0) : report(child);
  }
  for (char** name = environ; is("environment") && *name; ++name) puts(*name);
}

static void misbehave(void) {
  char byte;
  try_a_guard();
  if (is("crash") || is("abort") || is("exit") || is("spin")) printf("element 7 has no area\n");
  if (is("crash")) *(volatile int*)held = 1;
  if (is("abort")) abort();
  if (is("exit")) exit(3);
  if (is("escape-codes")) fputs("\033[2J\377<b>", stderr), exit(1);
  while (is("spin")) held = NULL;
  while (is("sleep")) sleep(1000), pause();
  while (is("wait-for-input") && read(3, &byte, 1) == 1) continue;
  while (is("chatter")) puts("still here");
  while (is("hoard")) *(volatile char*)(held = malloc(1 << 24)) = 1;
  while (is("gorge")) take_memory(16);
  if ((is("take") && !held) || is("take-and-spin")) take_memory(atoi(argument));
  while (is("take-and-spin")) held = NULL;
  if (is("answer-and-spin") && write(4, "", 1) == 1)
    for (;;) held = NULL;
}

int farsolve_model_open(const void* data, size_t size, double parameter, farsolve_model* model) {
  long n = 0;
  if (strlen(data) != size || sscanf(data, "%ld %63s %1023s", &n, whole_deed, argument) < 2) {
    fprintf(stderr, "the data is not N DEED\n");
    return 22;
  }
  shift = parameter;
  if (parameter > 0 && is("refined")) ++n;
  model->n = n;
  model->type = is("complex") ? FARSOLVE_COMPLEX : is("bad-type") ? 77 : FARSOLVE_REAL;
  if (is("real") || is("complex")) model->rhs_count = atoi(argument);
  if (n > 0 && n < 10000000 && !is("no-points")) {
    double* points = calloc(n, 3 * sizeof(double));
    for (long i = 0; i < n && !is("one-point"); ++i) points[3 * i] = i, points[3 * i + 2] = 1;
    if (is("nan-point")) points[3 * n - 1] = NAN;
    model->points = points;
  }
  if (strncmp(deed, "open-", 5) == 0) deed += 5, misbehave();
  return 0;
}

static double blemish(int64_t col_count) {
  static int calls;
  const double of_process = 1e-14 * *(const uint32_t*)getauxval(AT_RANDOM);
  if (is("unsteady")) return of_process + 1e-9 * ++calls;
  if (is("by-process")) return of_process;
  if (is("by-shape")) return 1e-12 * col_count;
  return is("nan") ? NAN : is("infinity") ? INFINITY : 0;
}

void farsolve_model_fill(const farsolve_model* model, const int64_t* rows, int64_t row_count,
                         const int64_t* cols, int64_t col_count, double* out) {
  const double n = model->n;
  for (int64_t r = 0; r < row_count; ++r) {
    if (rows[r] == n - 1) misbehave();
    while (rows[r] == model->n / 2 && is("spin-midway")) held = NULL; /* where no trial looks */
    while (rows[r] == model->n / 2 && is("gorge-midway")) take_memory(16);
    const double i = rows[r], extra = i == n - 1 ? blemish(col_count) : 0;
    for (int64_t c = 0; c < col_count; ++c) {
      const double gap = i - cols[c];
      *out++ = (gap == 0 ? 4 + shift : 0) + 1 / (1 + gap * gap + i / n) + extra;
      if (model->type == FARSOLVE_COMPLEX) *out++ = gap / (n * n);
    }
  }
}

void farsolve_model_rhs(const farsolve_model* model, const int64_t* rows, int64_t row_count, double* out) {
  for (int64_t r = 0; r < row_count; ++r) {
    for (int64_t k = 0; k < model->rhs_count; ++k) {
      if (!is("sparse-rhs") || rows[r] == 7)
        *out = is("nan-rhs") && rows[r] == model->n - 1 ? NAN : 1 + k + rows[r] % 7;
      *out++ += is("random-rhs") ? rand() % 1000 : 0;
      if (model->type == FARSOLVE_COMPLEX) *out++ = 0;
    }
  }
}
