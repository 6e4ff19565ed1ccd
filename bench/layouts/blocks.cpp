// blocks_bench WAY A.npy b.npy N ID
//
// One process loads a real system, and hands it over through the C library in that way. Prints the seconds of
// the clock and of the processor from then until it is acknowledged, or with farsolve_solve, answered.
#include <dlfcn.h>
#include <farsolve.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <ctime>
#include <fstream>
#include <string>
#include <vector>

namespace {

constexpr int64_t kPanel = 64, kTile = 256;

std::vector<double> last_numbers_of(const char* file, int64_t count) {
  std::vector<double> numbers(count);
  std::ifstream(file)
      .seekg(-8 * count, std::ios::end)
      .read(reinterpret_cast<char*>(numbers.data()), 8 * count);
  return numbers;
}

void transpose(std::vector<double>& a, int64_t n) {
  for (int64_t top = 0; top < n; top += kPanel) {
    for (int64_t j = top; j < n; ++j) {
      for (int64_t i = top; i < std::min(top + kPanel, j); ++i) std::swap(a[i * n + j], a[j * n + i]);
    }
  }
}

int copy_rows(void* a, int64_t first_row, int64_t, farsolve_array block) {
  std::copy_n(static_cast<double*>(a) + first_row * block.cols, block.rows * block.cols,
              static_cast<double*>(block.data));
  return 0;
}

int put_blocks(farsolve_job job, const farsolve_array& a, int64_t height, int64_t width) {
  for (int64_t j = 0; j < a.cols; j += width) {
    for (int64_t i = 0; i < a.rows; i += height) {
      farsolve_array block = a;
      block.data = static_cast<double*>(a.data) + i * a.row_stride + j * a.col_stride;
      block.rows = std::min(height, a.rows - i), block.cols = std::min(width, a.cols - j);
      if (const int code = farsolve_put(job, i, j, block)) return code;
    }
  }
  return FARSOLVE_OK;
}

int hand_over(const std::string& way, const char* id, const farsolve_array& a, const farsolve_array& b) {
  const int64_t n = a.rows;
  farsolve_job job;
  if (const int code = farsolve_open(id, n, FARSOLVE_REAL, &job)) return code;
  // Looked up, so that the other ways can be timed with an older library.
  const auto solve = reinterpret_cast<decltype(&farsolve_solve)>(dlsym(RTLD_DEFAULT, "farsolve_solve"));
  if (way.starts_with("solve")) return solve ? solve(job, a, b, b) : FARSOLVE_INVALID;
  farsolve_set(job, "stays", "yes");
  const int code = way == "callback"  ? farsolve_fill(job, 0, 0, n, n, FARSOLVE_ROW_MAJOR, copy_rows, a.data)
                   : way == "rows"    ? put_blocks(job, a, 1, n)
                   : way == "columns" ? put_blocks(job, a, n, kPanel)
                   : way == "tiles"   ? put_blocks(job, a, kTile, kTile)
                                      : put_blocks(job, a, n, n);
  return code != FARSOLVE_OK ? code : farsolve_commit(job, b);
}

}  // namespace

int main(int count, char** words) {
  if (count != 6) {
    std::fputs(
        "usage: blocks_bench solve-rows|whole-rows|rows|callback|whole-columns|columns|tiles A b N ID\n",
        stderr);
    return 2;
  }
  const std::string way = words[1];
  const int64_t n = std::stol(words[4]);
  std::vector<double> a = last_numbers_of(words[2], n * n), b = last_numbers_of(words[3], n);
  const bool by_columns = way.ends_with("columns") || way == "tiles";
  if (by_columns) transpose(a, n);

  const auto began = std::chrono::steady_clock::now();
  const std::clock_t used = std::clock();
  const int code = hand_over(
      way, words[5], (by_columns ? farsolve_col_major : farsolve_row_major)(FARSOLVE_REAL, a.data(), n, n, n),
      farsolve_vector(FARSOLVE_REAL, b.data(), n));
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  std::printf("%f %f\n", took.count(), double(std::clock() - used) / CLOCKS_PER_SEC);
  if (code != FARSOLVE_OK) std::fprintf(stderr, "failed: %s\n", farsolve_message());
  return code;
}
