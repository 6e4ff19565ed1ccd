/* The main() of every model: it answers the requests of src/sandbox/protocol.h. */
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

#include "farsolve_model.h"
#include "sandbox/protocol.h"

#pragma weak farsolve_model_rhs

static struct ModelWindow* window;

static void note_memory(void) { window->out_of_memory = errno == ENOMEM; }

/* The first process of a namespace is not ended by its own abort(). */
static void end_by(int signal) {
  note_memory();
  window->signal = signal;
  _exit(128 + signal);
}

static void report_endings(void) {
  atexit(note_memory);
  signal(SIGABRT, end_by);
  signal(SIGSEGV, end_by);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, NULL);
}

static void answer(void) {
  if (write(kModelAnswers, "", 1) != 1) _exit(1);
}

int main(int count, char** words) {
  window = mmap(NULL, sizeof *window, PROT_READ | PROT_WRITE, MAP_SHARED, kModelWindow, 0);
  if (window == MAP_FAILED) {
    fprintf(stderr, "This is a model, which farsolve runs. Try: farsolve model check %s --data FILE\n",
            count > 0 ? words[0] : "PROGRAM");
    return 2;
  }
  report_endings();
  setvbuf(stdout, NULL, _IONBF, 0);
  const void* data = mmap(NULL, window->data_size + 1, PROT_READ | PROT_WRITE, MAP_PRIVATE, kModelData, 0);
  if (data == MAP_FAILED) return 1;

  static farsolve_model model;
  window->status = farsolve_model_open(data, window->data_size, window->parameter, &model);
  if (window->status != 0) note_memory();
  if (farsolve_model_rhs && model.rhs_count == 0) model.rhs_count = 1;
  if (model.type == 0) model.type = FARSOLVE_REAL;
  window->protocol = kModelProtocol;
  window->n = model.n;
  window->is_complex = model.type == FARSOLVE_REAL ? 0 : model.type == FARSOLVE_COMPLEX ? 1 : -1;
  window->has_points = model.points != NULL;
  window->rhs_count = farsolve_model_rhs ? model.rhs_count : 0;
  answer();

  for (char request; read(kModelRequests, &request, 1) == 1;) {
    errno = 0;
    if (request == kModelNudge) continue;
    if (request == kModelFill) {
      farsolve_model_fill(&model, window->rows, window->row_count, window->cols, window->col_count,
                          window->out);
    } else if (request == kModelRhs) {
      farsolve_model_rhs(&model, window->rows, window->row_count, window->out);
    } else {
      for (int64_t i = 0; i < window->row_count; ++i)
        memcpy(window->out + 3 * i, model.points + 3 * window->rows[i], 3 * sizeof(double));
    }
    answer();
  }
  return 0;
}
