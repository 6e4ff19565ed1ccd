// layouts_bench ID N LAYOUT GRID_ROWS GRID_COLUMNS
//
// Processes that each hold their share of a matrix, column after column, hand it over through the C library.
// Prints the seconds from then to the acknowledgement, the most MB that the library took in any process, and
// the processor's seconds in all of them. They stay, as those of pdgesv do. Fails unless the answer is right.
#include <farsolve.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <numeric>
#include <string>
#include <vector>

namespace {

constexpr int64_t kTile = 64;

struct Shared {
  char run[65];
  pthread_barrier_t assembled;
  std::atomic<long> most_kb = 0, ticks = 0;
};

void check(int code) {
  if (code != FARSOLVE_OK) std::fprintf(stderr, "%s\n", farsolve_message()), std::exit(code);
}

long peak_kb() {
  rusage usage;
  return getrusage(RUSAGE_SELF, &usage), usage.ru_maxrss;
}

// No two are alike, and the diagonal dominates.
double entry(int64_t i, int64_t j) {
  const std::uint64_t mixed = std::uint64_t(i << 32 | j) * 0x9e3779b97f4a7c15;
  return double((mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9 >> 11) * 0x1p-53 - 0.5 + (i == j ? 1000 : 0);
}

// The indices that process `place` of `count` holds: one range that ends at a multiple of `unit`, or tiles.
std::vector<int64_t> range(int64_t n, int place, int count, int64_t unit = 1) {
  const auto start = [&](int p) { return p == count ? n : n * p / count / unit * unit; };
  std::vector<int64_t> indices(start(place + 1) - start(place));
  std::iota(indices.begin(), indices.end(), start(place));
  return indices;
}

std::vector<int64_t> tiles(int64_t n, int place, int count) {
  std::vector<int64_t> indices = range(n, 0, 1);
  std::erase_if(indices, [&](int64_t index) { return index / kTile % count != place; });
  return indices;
}

struct Run {
  const char* id;
  int64_t n;
  std::string layout;
  int grid_rows, grid_cols;

  int processes() const { return grid_rows * grid_cols; }
  int64_t rows_per_part() const { return std::clamp<int64_t>(std::min((2 << 20) / n, n / 32), 1, 64); }

  void hand_over(int rank, Shared& shared) const {
    std::vector<int64_t> rows = range(n, 0, 1), cols = rows;
    if (layout == "parts" || layout == "rows")
      rows = range(n, rank, processes(), layout == "rows" ? 1 : rows_per_part());
    if (layout == "columns") cols = range(n, rank, processes());
    const bool cyclic = layout == "cyclic" || layout == "tiles";
    if (cyclic) rows = tiles(n, rank / grid_cols, grid_rows), cols = tiles(n, rank % grid_cols, grid_cols);
    const int64_t m = std::ssize(rows), k = std::ssize(cols);
    std::vector<double> local(m * k);
    for (int64_t at = 0; at < m * k; ++at) local[at] = entry(rows[at % m], cols[at / m]);
    const auto block = [&](int64_t i, int64_t j, int64_t most) {
      return farsolve_col_major(FARSOLVE_REAL, &local[i + j * m], std::min(most, m - i),
                                std::min(most, k - j), m);
    };
    const long before = peak_kb();
    pthread_barrier_wait(&shared.assembled);

    const std::clock_t began = std::clock();
    farsolve_job job;
    check(farsolve_open(id, n, FARSOLVE_REAL, &job));
    check(farsolve_set(job, "stays", "yes"));
    check(farsolve_set(job, "run", shared.run));
    if (!cyclic) check(farsolve_put(job, rows[0], cols[0], block(0, 0, n)));
    if (layout == "cyclic")
      check(farsolve_put_cyclic(job, rows[0], cols[0], kTile, kTile, grid_rows, grid_cols, block(0, 0, n)));
    for (int64_t j = 0; layout == "tiles" && j < k; j += kTile) {
      for (int64_t i = 0; i < m; i += kTile) check(farsolve_put(job, rows[i], cols[j], block(i, j, kTile)));
    }
    check(farsolve_close(job));
    shared.ticks += std::clock() - began;
    for (long most = shared.most_kb;
         !shared.most_kb.compare_exchange_weak(most, std::max(most, peak_kb() - before));) {
    }
  }
};

}  // namespace

int main(int count, char** words) {
  if (count != 6)
    return std::fputs("usage: layouts_bench ID N parts|rows|columns|cyclic|tiles ROWS COLUMNS\n", stderr), 2;
  const Run run{words[1], std::stol(words[2]), words[3], std::stoi(words[4]), std::stoi(words[5])};
  Shared& shared =
      *new (mmap(nullptr, sizeof(Shared), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)) Shared;
  pthread_barrierattr_t between_processes;
  pthread_barrierattr_init(&between_processes);
  pthread_barrierattr_setpshared(&between_processes, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(&shared.assembled, &between_processes, run.processes() + 1);
  for (int rank = 0; rank < run.processes(); ++rank) {
    if (fork() == 0) return run.hand_over(rank, shared), 0;
  }
  std::vector<double> b(run.n);  // so that x is all ones
  for (int64_t at = 0; at < run.n * run.n; ++at) b[at / run.n] += entry(at / run.n, at % run.n);
  farsolve_job job;
  check(farsolve_open(run.id, run.n, FARSOLVE_REAL, &job));
  check(farsolve_get(job, "run", shared.run, sizeof shared.run));
  pthread_barrier_wait(&shared.assembled);

  const auto began = std::chrono::steady_clock::now();
  for (int status; wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  check(farsolve_commit(job, farsolve_vector(FARSOLVE_REAL, b.data(), run.n)));
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  check(farsolve_result(job, farsolve_vector(FARSOLVE_REAL, b.data(), run.n)));
  check(farsolve_delete(job));
  std::printf("%.3f %ld %.3f\n", took.count(), shared.most_kb * 1024 / 1000000,
              double(shared.ticks) / CLOCKS_PER_SEC);
  return std::ranges::all_of(b, [](double x) { return std::abs(x - 1) < 1e-10; }) ? 0 : 1;
}
