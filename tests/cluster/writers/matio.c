// Writes A(i, j) = 1 / (i + 2j), with 1 more on the diagonal, and Z = A + iA², entry by entry, with libmatio.
#include <matio.h>

enum { N = 61 };

int main(void) {
  static double a[N * N], squares[N * N];
  for (int j = 1; j <= N; ++j) {
    for (int i = 1; i <= N; ++i) {
      const int k = (i - 1) + (j - 1) * N;
      a[k] = 1.0 / (i + 2 * j) + (i == j);
      squares[k] = a[k] * a[k];
    }
  }
  size_t size[2] = {N, N};
  mat_complex_split_t z = {a, squares};
  mat_t* file = Mat_CreateVer("matio.mat", NULL, MAT_FT_MAT73);
  return Mat_VarWrite(file, Mat_VarCreate("A", MAT_C_DOUBLE, MAT_T_DOUBLE, 2, size, a, 0),
                      MAT_COMPRESSION_NONE) ||
         Mat_VarWrite(file, Mat_VarCreate("Z", MAT_C_DOUBLE, MAT_T_DOUBLE, 2, size, &z, MAT_F_COMPLEX),
                      MAT_COMPRESSION_ZLIB) ||
         Mat_Close(file);
}
