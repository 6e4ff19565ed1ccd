/* Between a ModelProcess and the main() of libfarsolve-model. Programs are stored, so this may only grow.
 *
 * The program answers once when it has opened, and then once for each request. Either is one byte on a pipe,
 * and the rest is in the window, which both have mapped. The program can write anything there, at any time.
 */
#pragma once

#include <stdint.h>

enum { kModelProtocol = 1 };

/* The program's descriptors. Standard input is empty, and the other two standard streams are one pipe. */
enum { kModelRequests = 3, kModelAnswers, kModelWindow, kModelData, kModelDescriptors };

/* A nudge gets no answer. */
enum { kModelFill = 'A', kModelRhs = 'b', kModelPoints = 'p', kModelNudge = '?' };

enum { kModelMostIndices = 1 << 16, kModelMostNumbers = 1 << 19 };

struct ModelWindow {
  /* To the program. */
  int64_t data_size;
  double parameter;
  int64_t row_count, col_count;

  /* From it. */
  int64_t protocol, status, n, is_complex, has_points, rhs_count;
  int64_t signal, out_of_memory; /* as it ends */

  int64_t unused[500];
  int64_t rows[kModelMostIndices], cols[kModelMostIndices];
  double out[kModelMostNumbers];
};
