// Preloaded into a worker, makes syncing a file take 0.3 s, and OpenBLAS's FP64 products run at 1 Gflop/s.
#include <dlfcn.h>
#include <unistd.h>

extern "C" int fdatasync(int file) {
  static const auto real = reinterpret_cast<decltype(&fdatasync)>(dlsym(RTLD_NEXT, "fdatasync"));
  usleep(300'000);
  return real(file);
}

extern "C" void cblas_dgemm(int order, int op_a, int op_b, int m, int n, int k, double alpha, const double* a,
                            int lda, const double* b, int ldb, double beta, double* c, int ldc) {
  static const auto real = reinterpret_cast<decltype(&cblas_dgemm)>(dlsym(RTLD_NEXT, "cblas_dgemm"));
  usleep(useconds_t(2e-3 * m * n * k));
  real(order, op_a, op_b, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
}
