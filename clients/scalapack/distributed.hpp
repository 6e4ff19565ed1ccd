#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "clients/stand_in/marks.hpp"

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

// ScaLAPACK's grids and block-cyclic matrices. The processes talk through the BLACS that the program is
// linked with, so this suits whichever MPI that uses.
namespace farsolve::scalapack {

struct Descriptor {
  // Then every other one of these is the upper half of the one before.
  bool has_wide_integers() const {
    return type == 1 && context == 0 && tile_cols == 0 && first_grid_col == 0 && cols <= 0;
  }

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

  // What this process holds of it.
  farsolve_array share(const Grid& grid) const {
    const Share down = row_share(grid), across = col_share(grid);
    return farsolve_col_major(type, at(down.first_local(), across.first_local()),
                              down.end_local() - down.first_local(),
                              across.end_local() - across.first_local(), layout.leading);
  }

  stand_in::MarkedArray marked_share(const Grid& grid) const {
    const farsolve_array second =
        Submatrix{local, type, first_row + 1, first_col + 1, 1, 1, layout}.share(grid);
    return {share(grid), rows, second.rows * second.cols > 0 ? second.data : nullptr};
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

}  // namespace farsolve::scalapack
