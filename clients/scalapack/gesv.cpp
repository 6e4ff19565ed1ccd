// p?gesv with ScaLAPACK's arguments, solved by farsolve, and the routines that take its factors. See
// docs/libraries.md.
//
// The factors stay in the cluster, so no routine may ever take A for them: once A is saved, it is overwritten
// with marks. p?getrs solves on the job that they stand for, and p?getri and p?gecon refuse them. Factors of
// ScaLAPACK's own go to its own routines.

#include <dlfcn.h>

#include <cctype>
#include <limits>

#include "clients/scalapack/collective_solve.hpp"
#include "clients/scalapack/marks.hpp"

namespace farsolve::scalapack {
namespace {

using In = const int&;      // Fortran takes everything by reference
constexpr int kQuery = -1;  // as a workspace's size, it asks only how much is needed

Submatrix submatrix(const char* routine, double* local, int row, int col, int rows, int cols,
                    const int* descriptor) {
  return {local, routine[1] == 'z' ? FARSOLVE_COMPLEX : FARSOLVE_REAL, row, col, rows,
          cols,  *reinterpret_cast<const Descriptor*>(descriptor)};
}

// Returns INFO. `first` is the position of N, which NRHS, A and B follow as in p?gesv.
int check_arguments(const char* name, const Grid& grid, const Submatrix& a, const Submatrix& b, int first) {
  int bad = a.rows < 0 ? first : b.cols < 0 ? first + 1 : a.bad_argument(grid, first + 2);
  if (bad == 0)
    bad = b.layout.context != a.layout.context ? 100 * (first + 10) + 2 : b.bad_argument(grid, first + 7);
  if ((bad = grid.largest(bad)) != 0 && grid.is_root())
    std::fprintf(stderr, "farsolve: %s: argument %d has an illegal value\n", name, bad);
  return -bad;
}

int gesv(const char* name, const Submatrix& a, int* pivots, const Submatrix& b) {
  const Grid grid(a.layout.context);
  if (grid.row < 0) return -602;
  if (const int info = check_arguments(name, grid, a, b, 1); info != 0 || a.rows == 0) return info;
  CollectiveSolve solve(grid, a, b, name);
  const int info = solve.send_and_solve();
  if (!solve.is_saved()) return info;
  Marks::put(grid, a, solve.id());
  const Share rows = a.row_share(grid);
  for (int64_t i = rows.first_local(); i < rows.end_local(); ++i)
    pivots[i] = a.first_row + int(rows.index_of(i));
  return info;
}

// Every process gets the same answer.
bool is_marked(const Submatrix& a) {
  const Grid grid(a.layout.context);
  return grid.row >= 0 && grid.largest(a.rows > 0 && a.bad_argument(grid, 1) == 0 && Marks::are_in(grid, a));
}

// Returns INFO. `position` is that of A among the arguments.
int refuse_marks(const char* name, const Submatrix& a, int position, const char* why) {
  if (Grid(a.layout.context).is_root())
    std::fprintf(stderr, "farsolve: %s: A holds no factors, since p%cgesv has left them in the cluster. %s\n",
                 name, name[1], why);
  return -position;
}

int getrs(const char* name, char trans, const Submatrix& a, const Submatrix& b) {
  const Grid grid(a.layout.context);
  if (const int info = check_arguments(name, grid, a, b, 2); info != 0 || b.cols == 0) return info;
  const std::string id = Marks::job_of(grid, a),
                    transpose{char(std::toupper(static_cast<unsigned char>(trans)))};
  const int info =
      id.empty() ? refuse_marks(name, a, 4, "They serve only the same run, with all of A as it was left.")
                 : CollectiveSolve(grid, a, b, name).solve_on_matrix_of(id, transpose);
  // ScaLAPACK's own cannot fail, so few programs look at its INFO.
  if (info != 0) b.fill(grid, kQuietNan);
  return info;
}

constexpr char kFactorIt[] = "Factor a copy of the matrix with p?getrf.";

// Calls ScaLAPACK's routine of that name, which ours hides. Without it the program ends, as for any missing
// symbol.
template <class... Arguments>
void pass_on(const char* name, Arguments... arguments) {
  if (void* const theirs = ::dlsym(RTLD_NEXT, (std::string(name) + '_').c_str()))
    return reinterpret_cast<void (*)(Arguments...)>(theirs)(arguments...);
  std::fprintf(stderr, "farsolve: ScaLAPACK's own %s is needed; link ScaLAPACK as a shared library\n", name);
  std::exit(FARSOLVE_INVALID);
}

}  // namespace

// The real and the complex routines differ only in their names. A letter's length is Fortran's last argument.
#define FARSOLVE_ROUTINES(p)                                                                             \
  void p##gesv_(In n, In nrhs, double* a, In ia, In ja, const int* desca, int* ipiv, double* b, In ib,   \
                In jb, const int* descb, int& info) {                                                    \
    info = gesv(#p "gesv", submatrix(#p, a, ia, ja, n, n, desca), ipiv,                                  \
                submatrix(#p, b, ib, jb, n, nrhs, descb));                                               \
  }                                                                                                      \
  void p##getrs_(const char* trans, In n, In nrhs, double* a, In ia, In ja, const int* desca, int* ipiv, \
                 double* b, In ib, In jb, const int* descb, int& info) {                                 \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                          \
    if (!is_marked(lu))                                                                                  \
      return pass_on(#p "getrs", trans, &n, &nrhs, a, &ia, &ja, desca, ipiv, b, &ib, &jb, descb, &info,  \
                     sizeof *trans);                                                                     \
    info = getrs(#p "getrs", *trans, lu, submatrix(#p, b, ib, jb, n, nrhs, descb));                      \
  }                                                                                                      \
  void p##getri_(In n, double* a, In ia, In ja, const int* desca, int* ipiv, void* work, In lwork,       \
                 void* more, In lmore, int& info) {                                                      \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                          \
    if (lwork == kQuery || lmore == kQuery || !is_marked(lu))                                            \
      return pass_on(#p "getri", &n, a, &ia, &ja, desca, ipiv, work, &lwork, more, &lmore, &info);       \
    info = refuse_marks(#p "getri", lu, 2, kFactorIt);                                                   \
  }                                                                                                      \
  void p##gecon_(const char* norm, In n, double* a, In ia, In ja, const int* desca, double* anorm,       \
                 double* rcond, void* work, In lwork, void* more, In lmore, int& info) {                 \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                          \
    if (lwork == kQuery || lmore == kQuery || !is_marked(lu))                                            \
      return pass_on(#p "gecon", norm, &n, a, &ia, &ja, desca, anorm, rcond, work, &lwork, more, &lmore, \
                     &info, sizeof *norm);                                                               \
    info = refuse_marks(#p "gecon", lu, 3, kFactorIt);                                                   \
    *rcond = std::numeric_limits<double>::quiet_NaN();                                                   \
  }

#pragma GCC visibility push(default)
extern "C" {
FARSOLVE_ROUTINES(pd)
FARSOLVE_ROUTINES(pz)
}
#pragma GCC visibility pop

}  // namespace farsolve::scalapack
