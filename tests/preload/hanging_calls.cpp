// Preloaded into a worker, makes the calls named by $HANG_IN, "disk", "data" or "kernel", hang for as long
// as the file $HANG_WHILE exists. A kernel spins, and the disk blocks: for "data", in reads of over a page.
// With "slow data", each of those only takes a second longer.
#include <dlfcn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace {

bool hangs(std::string_view what) {
  return what == std::getenv("HANG_IN") && access(std::getenv("HANG_WHILE"), F_OK) == 0;
}

void hold_up_read(size_t size) {
  while (hangs("disk") || (size > 4096 && hangs("data"))) usleep(200'000);
  if (size > 4096 && hangs("slow data")) sleep(1);
}

}  // namespace

extern "C" ssize_t pread(int file, void* buffer, size_t size, off_t offset) {
  static const auto real = reinterpret_cast<decltype(&pread)>(dlsym(RTLD_NEXT, "pread"));
  hold_up_read(size);
  return real(file, buffer, size, offset);
}

// How a mapped file is read.
extern "C" int madvise(void* start, size_t size, int advice) {
  if (advice == MADV_POPULATE_READ) hold_up_read(size);
  return int(syscall(SYS_madvise, start, size, advice));
}

extern "C" void cblas_dgemm(int order, int op_a, int op_b, int m, int n, int k, double alpha, const double* a,
                            int lda, const double* b, int ldb, double beta, double* c, int ldc) {
  static const auto real = reinterpret_cast<decltype(&cblas_dgemm)>(dlsym(RTLD_NEXT, "cblas_dgemm"));
  while (hangs("kernel")) continue;
  real(order, op_a, op_b, m, n, k, alpha, a, lda, b, ldb, beta, c, ldc);
}
