/* Writes the bytes of DGETRF's pivots. Its machine code does not depend on the type INTEGER. */
#include <stdio.h>

#ifndef INFO_AT
#define INFO_AT 0
#endif

void dgetrf_(INTEGER* m, INTEGER* n, double* a, INTEGER* lda, INTEGER* pivots, INTEGER* info);

typedef INTEGER SixteenBytes[16 / sizeof(INTEGER)];
SixteenBytes n = {2}, pivots, info;
double a[] = {1, 2, 3, 4};

int main(void) {
  dgetrf_(n, n, a, n, pivots, info + INFO_AT);
  return fwrite(pivots, sizeof pivots, 1, stdout) != 1;
}
