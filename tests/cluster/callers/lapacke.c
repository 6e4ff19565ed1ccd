/* LAPACKE factors a matrix that is stored by rows in a temporary array, which it then transposes and frees.
 */
#include <lapacke.h>
#include <stdio.h>
#include <stdlib.h>

enum { N = 200 };

int main(void) {
  float* a[2];
  lapack_int pivots[N];
  for (int k = 0; k < 2; ++k) {
    a[k] = calloc(N * N, sizeof(float));
    for (int i = 0; i < N; ++i) a[k][i * N + i] = k + 1;
    a[k][1] = 8;
    if (LAPACKE_sgetrf(LAPACK_ROW_MAJOR, N, N, a[k], N, pivots) != 0) return 1;
  }
  for (int k = 0; k < 2; ++k) {
    float b[N] = {0, 1}, rcond;
    if (LAPACKE_sgetrs(LAPACK_ROW_MAJOR, 'N', N, 1, a[k], N, pivots, b, 1) != 0) return 2;
    if (LAPACKE_sgecon(LAPACK_ROW_MAJOR, '1', N, a[k], N, 9 + k, &rcond) != 0) return 3;
    printf("%g %g %g %.1f\n", a[k][0], b[0], b[1], 1 / rcond);
  }
}
