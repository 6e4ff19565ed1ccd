/* The way from farsolve.m into the C library: [code, message, value] = farsolve_gateway(function, ...).
 *
 * Numbers are real arrays in which a complex entry takes two rows, so it does not matter how MATLAB or Octave
 * store complex ones. */
#include <farsolve.h>
#include <string.h>

#include "mex.h"

enum { kLongestStatus = 1 << 20 };

static const mxArray** arguments;
static int argument_count;

static const mxArray* argument(int i, mxClassID class_id) {
  if (i >= argument_count || mxGetClassID(arguments[i]) != class_id || mxIsComplex(arguments[i]) ||
      mxIsSparse(arguments[i]) || (class_id == mxINT64_CLASS && mxIsEmpty(arguments[i]))) {
    mexErrMsgIdAndTxt("farsolve:invalid", "argument %d is missing or of the wrong class", i + 1);
  }
  return arguments[i];
}

static const char* text(int i) { return mxArrayToString(argument(i, mxCHAR_CLASS)); }
static int64_t integer(int i) { return *(const int64_t*)mxGetData(argument(i, mxINT64_CLASS)); }

static farsolve_array entries_in(const mxArray* numbers, int64_t type) {
  const int64_t rows = (int64_t)mxGetM(numbers) / (type == FARSOLVE_COMPLEX ? 2 : 1);
  return farsolve_col_major((int)type, mxGetData(numbers), rows, (int64_t)mxGetN(numbers), rows);
}

static int break_off(void* context, int64_t first_row, int64_t first_col, farsolve_array block) {
  (void)context, (void)first_row, (void)first_col, (void)block;
  return 1;
}

/* The next argument is their type. */
static farsolve_array loads(int i) {
  const int is_single = i < argument_count && mxIsSingle(arguments[i]);
  farsolve_array b = entries_in(argument(i, is_single ? mxSINGLE_CLASS : mxDOUBLE_CLASS), integer(i + 1));
  if (is_single) b.type = b.type == FARSOLVE_REAL ? FARSOLVE_REAL_SINGLE : FARSOLVE_COMPLEX_SINGLE;
  return b;
}

static int lu_solve(farsolve_job job, mxArray** x) {
  const farsolve_array b = loads(3);
  *x = mxCreateDoubleMatrix((mwSize)mxGetM(arguments[3]), (mwSize)b.cols, mxREAL);
  return farsolve_lu_solve(job, text(2)[0], b, entries_in(*x, integer(4)));
}

static int call(const char* name, mxArray** value) {
  if (!strcmp(name, "open") || !strcmp(name, "open_on") || !strcmp(name, "attach")) {
    *value = mxCreateNumericMatrix(1, 1, mxINT64_CLASS, mxREAL);
    farsolve_job* job = mxGetData(*value);
    if (!strcmp(name, "attach")) return farsolve_attach(text(1), job);
    return !strcmp(name, "open") ? farsolve_open(text(1), integer(2), (int)integer(3), job)
                                 : farsolve_open_on(text(1), text(2), job);
  }
  const farsolve_job job = integer(1);
  if (!strcmp(name, "set")) return farsolve_set(job, text(2), text(3));
  if (!strcmp(name, "set_scales"))
    return farsolve_set_scales(job, entries_in(argument(2, mxDOUBLE_CLASS), integer(3)));
  if (!strcmp(name, "put"))
    return farsolve_put(job, integer(4), 0, entries_in(argument(2, mxDOUBLE_CLASS), integer(3)));
  if (!strcmp(name, "commit")) return farsolve_commit(job, loads(2));
  if (!strcmp(name, "factor")) return farsolve_factor(job);
  if (!strcmp(name, "lu_solve")) return lu_solve(job, value);
  if (!strcmp(name, "wait")) return farsolve_wait(job, (double)integer(2));
  if (!strcmp(name, "delete")) return farsolve_delete(job);
  if (!strcmp(name, "close")) {
    /* farsolve.m commits whatever it has finished. The rest was broken off, so leaving it is no error. */
    farsolve_fill(job, 0, 0, 1, 1, FARSOLVE_COL_MAJOR, break_off, NULL);
    return farsolve_close(job);
  }
  if (!strcmp(name, "result")) {
    *value = mxCreateDoubleMatrix((mwSize)integer(2), (mwSize)integer(3), mxREAL);
    return farsolve_result(job, entries_in(*value, integer(4)));
  }
  if (strcmp(name, "get")) mexErrMsgIdAndTxt("farsolve:invalid", "there is no function %s", name);
  char* field = mxMalloc(kLongestStatus);
  const int code = farsolve_get(job, text(2), field, kLongestStatus);
  *value = mxCreateString(field);
  return code;
}

void mexFunction(int output_count, mxArray* outputs[], int input_count, const mxArray* inputs[]) {
  if (output_count != 3) mexErrMsgIdAndTxt("farsolve:invalid", "call farsolve instead");
  arguments = inputs;
  argument_count = input_count;
  mxArray* value = NULL;
  outputs[0] = mxCreateDoubleScalar(call(text(0), &value));
  outputs[1] = mxCreateString(farsolve_message());
  outputs[2] = value ? value : mxCreateDoubleMatrix(0, 0, mxREAL);
}
