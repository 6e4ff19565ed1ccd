// p?gesv, p?getrf and p?getrs with ScaLAPACK's arguments, on factors that the cluster holds. p?getri and
// p?gecon refuse those. Small orders, and factors of ScaLAPACK's own, go to its own routines.

#include <dlfcn.h>

#include <limits>

#include "clients/scalapack/collective_solve.hpp"
#include "clients/stand_in/driver.hpp"

namespace farsolve::scalapack {
namespace {

using namespace stand_in;

using In = const int&;  // Fortran takes everything by reference
using Any = void*;

// ScaLAPACK's routine of that name, which ours may hide.
void* hidden(const char* name) { return ::dlsym(RTLD_NEXT, (std::string(name) + '_').c_str()); }

template <class... Arguments>
void pass_on(const char* name, Arguments... arguments) {
  void* const theirs = hidden(name);
  if (!theirs) end_program(name, "ScaLAPACK's own routine is needed; link ScaLAPACK as a shared library");
  reinterpret_cast<void (*)(Arguments...)>(theirs)(arguments...);
}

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

// With a b that has no columns, this is p?getrf. Returns INFO.
int gesv(const char* name, const Submatrix& a, int* pivots, const Submatrix& b) {
  if (a.layout.has_wide_integers())
    end_program(name, "its integers must have 32 bits, and this program's have 64");
  const Grid grid(a.layout.context);
  if (grid.row < 0) return -602;
  if (const int info = check_arguments(name, grid, a, b, 1); info != 0 || a.rows == 0) return info;
  CollectiveSolve solve(grid, a, b, name);
  const int info = solve.factor_and_solve();
  // ScaLAPACK solves nearly all that we refuse, so a program that ignores INFO would take B for x.
  if (info != 0) fill_with_nans(b.share(grid));
  const Share rows = a.row_share(grid);
  std::fill(pivots + rows.first_local(), pivots + rows.end_local(), a.first_row);
  if (info == 0 && rows.index_of(rows.first_local()) == 0)
    pivots[rows.first_local()] += first_pivot(a.rows, solve.is_negative()) - 1;
  return info;
}

// Every process gets the same answer.
bool is_marked(const Submatrix& a) {
  if (a.layout.has_wide_integers()) return false;
  const Grid grid(a.layout.context);
  if (grid.row < 0) return false;
  const bool is_legal = a.rows > 0 && a.bad_argument(grid, 1) == 0;
  // One process's share of true factors may be as it was in A.
  return grid.largest(is_legal && Marks::begin(a.share(grid))) ||
         !grid.largest(!is_legal || !Factors::stands_in(a.share(grid)));
}

// Those that are all of `a`, unchanged. Every process gets them, or none does.
std::optional<Marks> marks_in(const Grid& grid, const Submatrix& a) {
  // Some processes may hold nothing.
  constexpr int kHalf = Marks::kKeyBits / 2;
  const uint64_t own = Marks::read(a.share(grid)).key;
  const uint64_t high = grid.largest(int(own >> kHalf)), low = grid.largest(int(own % (1 << kHalf)));
  const Marks marks{high << kHalf | low};
  return grid.largest(!marks.are_all_of(a.marked_share(grid))) ? std::nullopt : std::optional(marks);
}

// Returns INFO, given the position of the argument.
int refuse(const char* name, const Submatrix& a, int position, const char* why) {
  if (Grid(a.layout.context).is_root()) say(name, why);
  Driver::hear(-position);
  return -position;
}

int getrs(const char* name, char trans, const Submatrix& a, const Submatrix& b) {
  const Grid grid(a.layout.context);
  if (!is_one_of(trans, "NTCntc")) return refuse(name, a, 1, "argument 1 has an illegal value");
  if (const int info = check_arguments(name, grid, a, b, 2); info != 0 || b.cols == 0) return info;
  const auto marks = marks_in(grid, a);
  const auto factors = marks && grid.is_root() ? Factors::find(name, *marks, a.share(grid), a.rows) : nullptr;
  const int info = !marks ? refuse(name, a, 4, kUnknownFactors)
                   : grid.largest(factors != nullptr)
                       ? CollectiveSolve(grid, a, b, name).solve_on(factors.get(), trans)
                       : -4;
  // ScaLAPACK's own cannot fail, so few programs look at its INFO.
  if (info != 0) fill_with_nans(b.share(grid)), Driver::hear(info);
  return info;
}

// The root decides, since a launcher may not pass FARSOLVE_FROM_N on to every process. One row has no swap to
// give a sign.
bool is_small(const char* name, int n, const int* descriptor, int64_t usual_from_n) {
  const bool is_so_here = n < stated_from_n().value_or(usual_from_n) || (n == 1 && hidden(name));
  const Descriptor& layout = *reinterpret_cast<const Descriptor*>(descriptor);
  if (layout.has_wide_integers()) return is_so_here;
  const Grid grid(layout.context);
  return grid.row < 0 ? is_so_here : grid.largest(grid.is_root() && is_so_here);
}

// One of ScaLAPACK's routines that call ours and drop their INFO.
void drive(const char* name, int& info, auto... arguments) {
  const Driver driver;
  pass_on(name, arguments...);
  if (driver.info() != 0) info = driver.info();
}

}  // namespace

// The real and the complex routines differ only in their names. A letter's length is Fortran's last argument.
// p?gesv passes on only if it is told to, so that a program with no other call may have a static ScaLAPACK.
// p?gesvx needs p?gecon, and so gets ScaLAPACK's own factors.
#define FARSOLVE_ROUTINES(p)                                                                                 \
  void p##gesv_(In n, In nrhs, double* a, In ia, In ja, const int* desca, int* ipiv, double* b, In ib,       \
                In jb, const int* descb, int& info) {                                                        \
    if (n >= 0 && is_small(#p "gesv", n, desca, 0))                                                          \
      return pass_on(#p "gesv", &n, &nrhs, a, &ia, &ja, desca, ipiv, b, &ib, &jb, descb, &info);             \
    info = gesv(#p "gesv", submatrix(#p, a, ia, ja, n, n, desca), ipiv,                                      \
                submatrix(#p, b, ib, jb, n, nrhs, descb));                                                   \
  }                                                                                                          \
  void p##getrf_(In m, In n, double* a, In ia, In ja, const int* desca, int* ipiv, int& info) {              \
    if (m != n || is_small(#p "getrf", n, desca, kDefaultFromN) || Driver::is_running())                     \
      return pass_on(#p "getrf", &m, &n, a, &ia, &ja, desca, ipiv, &info);                                   \
    info = gesv(#p "getrf", submatrix(#p, a, ia, ja, n, n, desca), ipiv,                                     \
                submatrix(#p, a, ia, ja, n, 0, desca));                                                      \
  }                                                                                                          \
  void p##getrs_(const char* trans, In n, In nrhs, double* a, In ia, In ja, const int* desca, int* ipiv,     \
                 double* b, In ib, In jb, const int* descb, int& info) {                                     \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                              \
    if (!is_marked(lu))                                                                                      \
      return pass_on(#p "getrs", trans, &n, &nrhs, a, &ia, &ja, desca, ipiv, b, &ib, &jb, descb, &info,      \
                     sizeof *trans);                                                                         \
    info = getrs(#p "getrs", *trans, lu, submatrix(#p, b, ib, jb, n, nrhs, descb));                          \
  }                                                                                                          \
  void p##getri_(In n, double* a, In ia, In ja, const int* desca, int* ipiv, void* work, In lwork,           \
                 void* more, In lmore, int& info) {                                                          \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                              \
    if (lwork == kQuery || lmore == kQuery || !is_marked(lu))                                                \
      return pass_on(#p "getri", &n, a, &ia, &ja, desca, ipiv, work, &lwork, more, &lmore, &info);           \
    info = refuse(#p "getri", lu, 2, kNoFactors);                                                            \
  }                                                                                                          \
  void p##gecon_(const char* norm, In n, double* a, In ia, In ja, const int* desca, double* anorm,           \
                 double* rcond, void* work, In lwork, void* more, In lmore, int& info) {                     \
    const Submatrix lu = submatrix(#p, a, ia, ja, n, n, desca);                                              \
    if (lwork == kQuery || lmore == kQuery || !is_marked(lu))                                                \
      return pass_on(#p "gecon", norm, &n, a, &ia, &ja, desca, anorm, rcond, work, &lwork, more, &lmore,     \
                     &info, sizeof *norm);                                                                   \
    info = refuse(#p "gecon", lu, 3, kNoFactors);                                                            \
    *rcond = std::numeric_limits<double>::quiet_NaN();                                                       \
  }                                                                                                          \
  void p##gesvx_(Any fact, Any trans, Any n, Any nrhs, Any a, Any ia, Any ja, Any desca, Any af, Any iaf,    \
                 Any jaf, Any descaf, Any ipiv, Any equed, Any r, Any c, Any b, Any ib, Any jb, Any descb,   \
                 Any x, Any ix, Any jx, Any descx, Any rcond, Any ferr, Any berr, Any work, Any lwork,       \
                 Any more, Any lmore, int& info) {                                                           \
    drive(#p "gesvx", info, fact, trans, n, nrhs, a, ia, ja, desca, af, iaf, jaf, descaf, ipiv, equed, r, c, \
          b, ib, jb, descb, x, ix, jx, descx, rcond, ferr, berr, work, lwork, more, lmore, &info,            \
          sizeof(char), sizeof(char), sizeof(char));                                                         \
  }                                                                                                          \
  void p##gerfs_(Any trans, Any n, Any nrhs, Any a, Any ia, Any ja, Any desca, Any af, Any iaf, Any jaf,     \
                 Any descaf, Any ipiv, Any b, Any ib, Any jb, Any descb, Any x, Any ix, Any jx, Any descx,   \
                 Any ferr, Any berr, Any work, Any lwork, Any more, Any lmore, int& info) {                  \
    drive(#p "gerfs", info, trans, n, nrhs, a, ia, ja, desca, af, iaf, jaf, descaf, ipiv, b, ib, jb, descb,  \
          x, ix, jx, descx, ferr, berr, work, lwork, more, lmore, &info, sizeof(char));                      \
  }

#pragma GCC visibility push(default)
extern "C" {
FARSOLVE_ROUTINES(pd)
FARSOLVE_ROUTINES(pz)
}
#pragma GCC visibility pop

}  // namespace farsolve::scalapack
