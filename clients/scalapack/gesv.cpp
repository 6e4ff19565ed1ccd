// pdgesv and pzgesv with ScaLAPACK's arguments, solved by farsolve. See docs/libraries.md.
//
// They return x in B, and not the factors: A and IPIV stay as they were. The processes talk through the BLACS
// that the program is linked with, so this library suits whichever MPI that uses.

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <string>
#include <vector>

#include "clients/c/farsolve.h"
#include "clients/c/out_of_memory.hpp"

extern "C" {
void Cblacs_gridinfo(int context, int* rows, int* columns, int* row, int* column);
void Cigamx2d(int context, const char* scope, const char* topology, int m, int n, int* a, int lda, int* rows,
              int* columns, int ldi, int to_row, int to_column);
void Cdgsum2d(int context, const char* scope, const char* topology, int m, int n, double* a, int lda,
              int to_row, int to_column);
void Cdgebs2d(int context, const char* scope, const char* topology, int m, int n, double* a, int lda);
void Cdgebr2d(int context, const char* scope, const char* topology, int m, int n, double* a, int lda,
              int from_row, int from_column);
}

namespace {

using farsolve::c_library::kOutOfMemory;

// How often the processes hand A over, if the cluster is out of reach or loses some of it.
constexpr int kRounds = 8;
constexpr int kLongestId = 128;

struct Descriptor {
  int type, context, rows, cols, tile_rows, tile_cols, first_grid_row, first_grid_col, leading;
};

// The processes of one call. The one at (0, 0) is the root.
class Grid {
 public:
  explicit Grid(int context) : context_(context) { Cblacs_gridinfo(context, &rows, &cols, &row, &col); }

  bool is_root() const { return row == 0 && col == 0; }
  // Of numbers that are not negative. No process goes on before all have come here.
  int largest(int number) const {
    Cigamx2d(context_, "All", " ", 1, 1, &number, 1, nullptr, nullptr, -1, -1, -1);
    return number;
  }
  void sum_at_root(double* numbers, int count) const {
    Cdgsum2d(context_, "All", " ", count, 1, numbers, count, 0, 0);
  }
  void broadcast(double* numbers, int count) const {
    if (rows * cols == 1) return;
    is_root() ? Cdgebs2d(context_, "All", " ", count, 1, numbers, count)
              : Cdgebr2d(context_, "All", " ", count, 1, numbers, count, 0, 0);
  }

  int rows = -1, cols = -1, row = -1, col = -1;

 private:
  const int context_;
};

// Consecutive local rows, or columns, that are dealt in whole tiles from `first` of the submatrix on.
struct StepRange {
  int64_t first, local, count;
};

// What one process holds of indices begin .. begin + count - 1, along one side of the matrix.
struct Share {
  int64_t begin, count, tile;
  int processes, place;  // counting from the one with the first tile

  int64_t held_below(int64_t index) const {
    const int64_t round = tile * processes;
    return index / round * tile + std::clamp<int64_t>(index % round - place * tile, 0, tile);
  }
  int64_t index_of(int64_t local) const {
    return (local / tile * processes + place) * tile + local % tile - begin;
  }
  int64_t first_local() const { return held_below(begin); }
  int64_t end_local() const { return held_below(begin + count); }

  // The submatrix may begin inside a tile.
  std::array<StepRange, 2> stretches() const {
    const int64_t first = first_local(), whole = std::min(end_local(), (first + tile - 1) / tile * tile);
    return {{{index_of(first), first, whole - first}, {index_of(whole), whole, end_local() - whole}}};
  }
};

struct Submatrix {
  double* local;
  int type;
  int first_row, first_col;  // from 1
  int rows, cols;
  const Descriptor& layout;

  int width() const { return type == FARSOLVE_COMPLEX ? 2 : 1; }
  double* at(int64_t i, int64_t j) const { return local + (i + j * layout.leading) * width(); }
  Share row_share(const Grid& grid) const {
    return {first_row - 1, rows, layout.tile_rows, grid.rows,
            (grid.row + grid.rows - layout.first_grid_row) % grid.rows};
  }
  Share col_share(const Grid& grid) const {
    return {first_col - 1, cols, layout.tile_cols, grid.cols,
            (grid.col + grid.cols - layout.first_grid_col) % grid.cols};
  }

  // Of this process's share.
  bool is_finite(const Grid& grid) const {
    const Share down = row_share(grid), across = col_share(grid);
    const int64_t first = down.first_local(), end = down.end_local();
    for (int64_t j = across.first_local(); first < end && j < across.end_local(); ++j) {
      if (!std::all_of(at(first, j), at(end, j), [](double number) { return std::isfinite(number); }))
        return false;
    }
    return true;
  }

  // As -INFO names it, or 0. `position` is that of the matrix among the arguments.
  int bad_argument(const Grid& grid, int position) const {
    const int descriptor = 100 * (position + 3);
    if (first_row < 1) return position + 1;
    if (first_col < 1) return position + 2;
    if (layout.type != 1) return descriptor + 1;
    if (layout.rows < int64_t(first_row) + rows - 1) return descriptor + 3;
    if (layout.cols < int64_t(first_col) + cols - 1) return descriptor + 4;
    if (layout.tile_rows < 1) return descriptor + 5;
    if (layout.tile_cols < 1) return descriptor + 6;
    if (layout.first_grid_row < 0 || layout.first_grid_row >= grid.rows) return descriptor + 7;
    if (layout.first_grid_col < 0 || layout.first_grid_col >= grid.cols) return descriptor + 8;
    const bool holds_columns = col_share(grid).end_local() > 0;
    if (layout.leading < (holds_columns ? row_share(grid).held_below(layout.rows) : 1)) return descriptor + 9;
    return 0;
  }
};

// Every process makes every call, and gets the same code from it.
class CollectiveSolve {
 public:
  CollectiveSolve(const Grid& grid, const Submatrix& a, const Submatrix& b, const char* name)
      : grid_(grid), a_(a), b_(b), name_(name) {}
  ~CollectiveSolve() { farsolve_close(job_); }

  // Returns INFO.
  int run() {
    if (grid_.largest(!make_room_for_b())) return a_.rows + 1;
    exchange_b(Way::to_root);
    int code = FARSOLVE_UNAVAILABLE;
    for (int round = 0; round < kRounds && (code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE);
         ++round) {
      if (round > 0 && grid_.is_root()) say("trying again, and sending whatever is missing");
      code = submit();
    }
    if (code != FARSOLVE_OK && grid_.is_root() && !commit_in_doubt_) farsolve_delete(job_);
    if (code == FARSOLVE_OK) code = agree(grid_.is_root() ? download() : FARSOLVE_OK);
    if (code == FARSOLVE_OK) exchange_b(Way::from_root);
    // A job that is too large has the same code.
    if (code == FARSOLVE_INVALID && suspect_ != 0 &&
        grid_.largest(!(suspect_ == 3 ? a_ : b_).is_finite(grid_)))
      return -suspect_;
    return code == FARSOLVE_OK ? 0 : code == FARSOLVE_SINGULAR ? a_.rows : a_.rows + 1;
  }

 private:
  enum class Way { to_root, from_root };

  void say(const char* sentence) const {
    std::fprintf(stderr, "farsolve: %s at (%d, %d): %s\n", name_, grid_.row, grid_.col, sentence);
  }

  // A code that is worth another round gives way to one that is not.
  int agree(int code) const {
    if (code != FARSOLVE_OK) say(farsolve_message());
    constexpr int kFinal = 100;
    const bool passing = code == FARSOLVE_OK || code == FARSOLVE_UNAVAILABLE || code == FARSOLVE_INCOMPLETE;
    return grid_.largest(passing ? code : kFinal + code) % kFinal;
  }

  bool make_room_for_b() try {
    whole_b_.resize(std::size_t(b_.rows) * b_.width() * (grid_.is_root() ? b_.cols : 1));
    return true;
  } catch (const std::bad_alloc&) {
    say(kOutOfMemory);
    return false;
  }

  // A column at a time, so that only the root holds all of b.
  void exchange_b(Way way) {
    const int width = b_.width(), length = b_.rows * width;
    const Share rows = b_.row_share(grid_), cols = b_.col_share(grid_);
    int64_t local_col = cols.first_local();
    for (int64_t j = 0; j < b_.cols; ++j) {
      double* const column = &whole_b_[grid_.is_root() ? j * length : 0];
      way == Way::to_root ? void(std::fill_n(column, length, 0.0)) : grid_.broadcast(column, length);
      const bool held = local_col < cols.end_local() && cols.index_of(local_col) == j;
      for (int64_t i = rows.first_local(); held && i < rows.end_local(); ++i) {
        double *const own = b_.at(i, local_col), *const shared = column + rows.index_of(i) * width;
        way == Way::to_root ? std::copy_n(own, width, shared) : std::copy_n(shared, width, own);
      }
      local_col += held;
      if (way == Way::to_root) grid_.sum_at_root(column, length);
    }
  }

  farsolve_array whole_b() const {
    return farsolve_col_major(b_.type, whole_b_.data(), b_.rows, b_.cols, b_.rows);
  }

  int submit() {
    suspect_ = 0;
    if (const int code = open(); code != FARSOLVE_OK) return code;
    suspect_ = 3;
    if (const int code = commit_in_doubt_ ? FARSOLVE_OK : agree(put_a()); code != FARSOLVE_OK) return code;
    suspect_ = 8;
    const int code = agree(grid_.is_root() ? farsolve_commit(job_, whole_b()) : FARSOLVE_OK);
    commit_in_doubt_ = code == FARSOLVE_UNAVAILABLE;
    if (code == FARSOLVE_OK) suspect_ = 0;
    return code;
  }

  // The root makes up the id.
  int open() {
    const auto open_once = [&](const char* id) {
      const int code = job_ ? FARSOLVE_OK : farsolve_open(id, a_.rows, a_.type, &job_);
      return code == FARSOLVE_OK ? farsolve_set(job_, "run", name_) : code;  // a new id has only this run
    };
    if (const int code = agree(grid_.is_root() ? open_once(nullptr) : FARSOLVE_OK); code != FARSOLVE_OK)
      return code;
    std::array<char, kLongestId> id{};
    if (grid_.is_root()) farsolve_get(job_, "id", id.data(), id.size()), farsolve_set(job_, "label", name_);
    std::array<double, kLongestId> letters;
    std::ranges::copy(id, letters.begin());
    grid_.broadcast(letters.data(), kLongestId);
    std::ranges::transform(letters, id.begin(), [](double letter) { return char(letter); });
    return agree(open_once(id.data()));
  }

  int put_a() const {
    for (const StepRange& rows : a_.row_share(grid_).stretches()) {
      for (const StepRange& cols : a_.col_share(grid_).stretches()) {
        const int code = farsolve_put_cyclic(job_, rows.first, cols.first, a_.layout.tile_rows,
                                             a_.layout.tile_cols, grid_.rows, grid_.cols,
                                             farsolve_col_major(a_.type, a_.at(rows.local, cols.local),
                                                                rows.count, cols.count, a_.layout.leading));
        if (code != FARSOLVE_OK) return code;
      }
    }
    return farsolve_flush(job_);
  }

  // Once the job is acknowledged, no outage is a reason to give up.
  int download() const {
    int code;
    while ((code = farsolve_result(job_, whole_b())) == FARSOLVE_UNAVAILABLE &&
           farsolve_message() != std::string_view(kOutOfMemory))
      say(farsolve_message());
    if (code == FARSOLVE_OK && *farsolve_message())
      say((std::string("warning: ") + farsolve_message()).c_str());
    return code;
  }

  const Grid& grid_;
  const Submatrix &a_, &b_;
  const char* const name_;
  farsolve_job job_ = 0;
  std::vector<double> whole_b_;   // at the root, and later x; elsewhere one column
  int suspect_ = 0;               // the argument that the library is being given
  bool commit_in_doubt_ = false;  // the latest may have gone through, so it alone is repeated
};

int gesv(const char* name, const Submatrix& a, const Submatrix& b) {
  const Grid grid(a.layout.context);
  if (grid.row < 0) return -602;
  int bad = a.rows < 0 ? 1 : b.cols < 0 ? 2 : a.bad_argument(grid, 3);
  if (bad == 0) bad = b.layout.context != a.layout.context ? 1102 : b.bad_argument(grid, 8);
  if ((bad = grid.largest(bad)) != 0) {
    if (grid.is_root()) std::fprintf(stderr, "farsolve: %s: argument %d has an illegal value\n", name, bad);
    return -bad;
  }
  return a.rows == 0 || b.cols == 0 ? 0 : CollectiveSolve(grid, a, b, name).run();
}

using In = const int&;  // Fortran takes everything by reference

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

void pdgesv_(In n, In nrhs, double* a, In ia, In ja, const int* desca, int*, double* b, In ib, In jb,
             const int* descb, int& info) {
  info = gesv("pdgesv", {a, FARSOLVE_REAL, ia, ja, n, n, *reinterpret_cast<const Descriptor*>(desca)},
              {b, FARSOLVE_REAL, ib, jb, n, nrhs, *reinterpret_cast<const Descriptor*>(descb)});
}

void pzgesv_(In n, In nrhs, double* a, In ia, In ja, const int* desca, int*, double* b, In ib, In jb,
             const int* descb, int& info) {
  info = gesv("pzgesv", {a, FARSOLVE_COMPLEX, ia, ja, n, n, *reinterpret_cast<const Descriptor*>(desca)},
              {b, FARSOLVE_COMPLEX, ib, jb, n, nrhs, *reinterpret_cast<const Descriptor*>(descb)});
}
}
#pragma GCC visibility pop
