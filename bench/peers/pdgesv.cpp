// pdgesv N BLOCK GRID_ROWS GRID_COLUMNS
//
// Times ScaLAPACK on a random system in memory, and holds its answer to the bound of promise 2. Ranks go down
// the grid's columns, so consecutive ranks share a panel.
#include <mpi.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <cstdint>
#include <cstdio>
#include <limits>
#include <string>
#include <vector>

using In = const int&;  // Fortran takes everything by reference

extern "C" {
int Csys2blacs_handle(MPI_Comm);
void Cblacs_gridinit(int* context, const char* order, int rows, int columns);
void Cblacs_gridinfo(int context, int* rows, int* columns, int* row, int* column);
int numroc_(In n, In block, In process, In first_process, In processes);
void pdgesv_(In n, In rhs_count, double* a, In, In, const int* a_layout, int* pivots, double* b, In, In,
             const int* b_layout, int& info);
}

namespace {

// Any rank can compute any entry of [A b], so the check needs neither a copy nor ScaLAPACK.
double entry(std::uint64_t row, std::uint64_t column) {
  std::uint64_t bits = row << 32 | column;
  for (int round = 0; round < 3; ++round) bits = (bits ^ bits >> 31) * 0xd6e8feb86659fd93 + 1;
  return std::ldexp(static_cast<double>(bits >> 11), -53) - 0.5;
}

// The global indices of the rows, or columns, that one process holds.
std::vector<int> dealt(int n, int block, int process, int processes) {
  std::vector<int> indices(numroc_(n, block, process, 0, processes));
  for (int i = 0; i < std::ssize(indices); ++i)
    indices[i] = (i / block * processes + process) * block + i % block;
  return indices;
}

void sum_over_ranks(std::vector<double>& values) {
  MPI_Allreduce(MPI_IN_PLACE, values.data(), values.size(), MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
}

double max_norm(const std::vector<double>& values) {
  double norm = 0;
  for (double value : values) norm = std::isnan(value) ? INFINITY : std::max(norm, std::abs(value));
  return norm;
}

// ‖b − Ax‖∞ / (‖A‖∞‖x‖∞ + ‖b‖∞)
double backward_error(const std::vector<int>& rows, const std::vector<int>& columns,
                      const std::vector<double>& x) {
  const int n = x.size();
  std::vector<double> residual(n), row_sums(n), b(n);
  for (int row : rows) {
    for (int column : columns) {
      residual[row] -= entry(row, column) * x[column];
      row_sums[row] += std::abs(entry(row, column));
    }
  }
  sum_over_ranks(residual);
  sum_over_ranks(row_sums);
  for (int row = 0; row < n; ++row) residual[row] += b[row] = entry(row, n);
  return max_norm(residual) / (max_norm(row_sums) * max_norm(x) + max_norm(b));
}

double time_when_all_arrive() { return MPI_Barrier(MPI_COMM_WORLD), MPI_Wtime(); }

}  // namespace

int main(int argc, char** argv) {
  if (argc != 5) return 2;
  MPI_Init(&argc, &argv);
  const int n = std::stoi(argv[1]), block = std::stoi(argv[2]);
  int grid_rows = std::stoi(argv[3]), grid_columns = std::stoi(argv[4]), grid_row, grid_column;
  int context = Csys2blacs_handle(MPI_COMM_WORLD);
  Cblacs_gridinit(&context, "Column-major", grid_rows, grid_columns);
  Cblacs_gridinfo(context, &grid_rows, &grid_columns, &grid_row, &grid_column);

  const std::vector<int> rows = dealt(n, block, grid_row, grid_rows);
  const std::vector<int> columns = dealt(n, block, grid_column, grid_columns);
  const int height = std::max<int>(1, rows.size());
  const auto layout = [&](int width) { return std::array{1, context, n, width, block, block, 0, 0, height}; };
  std::vector<double> a, b;
  a.reserve(rows.size() * columns.size());
  for (int column : columns) {
    for (int row : rows) a.push_back(entry(row, column));
  }
  for (int row : rows) b.push_back(entry(row, n));
  std::vector<int> pivots(height + block);

  int info = 0;
  const double start = time_when_all_arrive();
  pdgesv_(n, 1, a.data(), 1, 1, layout(n).data(), pivots.data(), b.data(), 1, 1, layout(1).data(), info);
  const double seconds = time_when_all_arrive() - start;

  std::vector<double> x(n);
  for (std::size_t i = 0; grid_column == 0 && i < rows.size(); ++i) x[rows[i]] = b[i];
  sum_over_ranks(x);
  const double error = backward_error(rows, columns, x);
  const bool right = info == 0 && error <= 100.0 * n * std::numeric_limits<double>::epsilon();
  if (grid_row == 0 && grid_column == 0) {
    std::printf("pdgesv %.3f s, backward error %.1e, %s\n", seconds, error, right ? "PASSED" : "FAILED");
  }
  MPI_Finalize();
}
