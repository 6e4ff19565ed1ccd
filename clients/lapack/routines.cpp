// ?gesv, ?getrf, ?getrs, ?gecon and ?getri with LAPACK's arguments, on factors that the cluster holds. The
// routines for a triangle refuse those. All else goes to the real LAPACK: small orders, its own factors, and
// bad arguments.

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <limits>
#include <vector>

#include "clients/c/calls/farsolve_calls.h"
#include "clients/lapack/real_lapack.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/driver.hpp"
#include "clients/stand_in/factors.hpp"
#include "clients/stand_in/room.hpp"

namespace farsolve::lapack {
namespace {

using namespace stand_in;

using In = const void*;                // an integer
using Out = void*;                     // one or more
constexpr std::size_t kOneLetter = 1;  // Fortran passes a text's length after all the arguments

int send_and_factor(const char* name, const farsolve_array& a, Marks marks, farsolve_job& job) {
  const bool is_real = a.type == FARSOLVE_REAL || a.type == FARSOLVE_REAL_SINGLE;
  RoomWait room(name, a.rows);
  for (int rounds = 0;; ::sleep(1)) {
    int code = job ? FARSOLVE_OK
                   : farsolve_open_only_copy(marks.job_id().c_str(), a.rows,
                                             is_real ? FARSOLVE_REAL : FARSOLVE_COMPLEX, &job);
    if (code == FARSOLVE_OK) code = farsolve_set(job, "label", name);
    if (code == FARSOLVE_OK) code = set_stated_options(job);
    if (code == FARSOLVE_OK) code = farsolve_set(job, "keep", Factors::kKeep);
    if (code == FARSOLVE_OK) code = farsolve_lu_factor(job, a);
    if (code == FARSOLVE_OK) return code;
    const RoomWait::Advice advice = room.after(code, marks);
    if (advice == RoomWait::Advice::give_up) return FARSOLVE_FAILED;
    if (advice == RoomWait::Advice::try_again) continue;
    const bool waits = is_outage(code) && Factors::were_ever_held();
    if (!waits && ((!is_outage(code) && !is_over_quota(code)) || ++rounds == kRounds))
      return say(name, farsolve_message()), code;
    say(name, (std::string("trying again: ") + farsolve_message()).c_str());
  }
}

struct Factored {
  int64_t info;
  std::shared_ptr<Factors> pin;  // which no other thread's want of room can end
};

// A is the third argument.
Factored factor(const RealRoutine& real, const farsolve_array& a, Out pivots) {
  Factors::release_superseded();
  for (int64_t i = 0; i < a.rows; ++i) real.integers.write(pivots, 1, i);
  const Marks marks = Marks::fresh();
  farsolve_job job = 0;
  int code = send_and_factor(real.name, a, marks, job);
  bool is_negative = false;
  code = Factors::read_sign(real.name, job, code, is_negative);
  if (code == FARSOLVE_OK) real.integers.write(pivots, first_pivot(a.rows, is_negative));
  code = Factors::secure(real.name, job, code);
  const bool is_to_blame = code == FARSOLVE_INVALID && !is_finite(a);
  return {is_to_blame ? -3 : info_for(code), Factors::conclude(code, marks, a, a.rows, job)};
}

std::shared_ptr<Factors> factors_in(const char* name, const farsolve_array& a) {
  const Marks marks = Marks::read(a);
  if (marks.are_all_of(a)) return Factors::find(name, marks, a, a.rows);
  say(name, kUnknownFactors);
  return nullptr;
}

// Returns INFO, given A's position among the arguments. LAPACK's own cannot fail, so a failure leaves NaNs.
int64_t solve(const char* name, char trans, const farsolve_array& a, int position, const farsolve_array& b) {
  const auto factors = factors_in(name, a);
  const int code = factors ? factors->solve(name, trans, b) : FARSOLVE_INVALID;
  if (code == FARSOLVE_OK) return 0;
  const int64_t info = !factors ? -position : !is_finite(b) ? -(position + 3) : info_for(code);
  fill_with_nans(b);
  return info;
}

// Every INFO of ours leaves through here.
void report(const RealRoutine& real, Out info, int64_t outcome) {
  real.integers.write(info, outcome);
  if (outcome == 0 || Driver::hear(outcome)) return;
  if (real.is_for_lapack)
    end_program(real.name, "a routine of LAPACK has called it, and would go on as if all were well");
  if (real.is_for_scipy) real.raise_in_python(outcome);
  // Octave takes any INFO for a determinant of 0, and numpy for a singular matrix.
  if (real.is_for_octave || (real.is_for_numpy && outcome != kInfoRefused)) real.raise_error(-outcome);
}

// One of LAPACK's routines that call ours and drop their INFO.
void drive(const RealRoutine& real, Out info, auto... arguments) {
  const Driver driver;
  real(arguments...);
  if (driver.info() != 0) real.integers.write(info, driver.info());
}

template <class T, int kType>
struct Routines {
  using Real = decltype(std::abs(T()));

  RealRoutine real;

  void gesv(In n, In nrhs, T* a, In lda, Out pivots, T* b, In ldb, Out info) const {
    const farsolve_array matrix = array(a, n, n, lda), loads = array(b, n, nrhs, ldb);
    if (!is_large(matrix) || !is_legal(loads)) return real(n, nrhs, a, lda, pivots, b, ldb, info);
    auto [outcome, pin] = factor(real, matrix, pivots);
    // LAPACK solves nearly all that we call singular, so a program that ignores INFO would take B for x.
    if (outcome != 0) fill_with_nans(loads);
    if (outcome == 0 && loads.cols > 0) outcome = solve(real.name, 'N', matrix, 3, loads);
    // numpy has given us a copy of its A, and throws the factors away.
    if (real.is_for_numpy) Factors::discard(matrix);
    report(real, info, outcome);
  }

  void getrf(In m, In n, T* a, In lda, Out pivots, Out info) const {
    const farsolve_array matrix = array(a, m, n, lda);
    // Python's det and lu read the factors themselves. dsgesv wants solves that the verdict may refuse as too
    // rough, and would take their NaNs for convergence.
    if (!is_large(matrix) || real.is_for_mixed_precision || real.caller_reads_factors())
      return real(m, n, a, lda, pivots, info);
    report(real, info, factor(real, matrix, pivots).info);
  }

  void getrs(const char* trans, In n, In nrhs, T* a, In lda, In pivots, T* b, In ldb, Out info) const {
    const farsolve_array lu = array(a, n, n, lda), loads = array(b, n, nrhs, ldb);
    const int bad = !is_one_of(*trans, "NTCntc") ? 1
                    : lu.rows < 0                ? 2
                    : loads.cols < 0             ? 3
                    : !is_legal(lu)              ? 5
                    : !is_legal(loads)           ? 8
                                                 : 0;
    real.integers.write(info, -bad);  // OpenBLAS only prints it
    if (bad == 0 && loads.cols > 0 && is_marked(lu))
      return report(real, info, solve(real.name, *trans, lu, 4, loads));
    real(trans, n, nrhs, a, lda, pivots, b, ldb, info, kOneLetter);
  }

  void gecon(const char* norm, In n, T* a, In lda, const Real* a_norm, Real* rcond, void* work, void* more,
             Out info) const {
    const farsolve_array lu = array(a, n, n, lda);
    if (!is_one_of(*norm, "1OoIi") || !is_marked(lu) || std::islessequal(*a_norm, Real(0)))
      return real(norm, n, a, lda, a_norm, rcond, work, more, info, kOneLetter);
    *rcond = std::numeric_limits<Real>::quiet_NaN();
    const auto factors = factors_in(real.name, lu);
    if (!factors || std::isnan(*a_norm)) return report(real, info, factors ? -5 : -3);
    Real inverse_norm = 0;
    const int code =
        estimate_inverse_norm(lu.rows, is_one_of(*norm, "Ii"), inverse_norm, [&](char trans, T* x) {
          return factors->solve(real.name, trans, farsolve_vector(kType, x, lu.rows), Factors::Warn::never);
        });
    if (code == FARSOLVE_OK) *rcond = 1 / inverse_norm / *a_norm;
    report(real, info, info_for(code));
  }

  // Solves for the identity, a block of columns at a time. A failure leaves the marks.
  void getri(In n, T* a, In lda, In pivots, void* work, In work_size, Out info) const {
    constexpr int64_t kBlockBytes = 256 << 20;
    const farsolve_array lu = array(a, n, n, lda);
    if (real.integers.read(work_size) == kQuery || !is_marked(lu))
      return real(n, a, lda, pivots, work, work_size, info);
    const auto factors = factors_in(real.name, lu);
    if (!factors) return report(real, info, -2);
    const Marks marks = Marks::read(lu);
    const int64_t width = std::max<int64_t>(1, kBlockBytes / column_bytes(lu));
    int code = FARSOLVE_OK;
    for (int64_t first = 0; first < lu.cols && code == FARSOLVE_OK; first += width) {
      T* const columns = a + first * lu.col_stride;
      const int64_t count = std::min(width, lu.cols - first);
      for (int64_t j = 0; j < count; ++j)
        std::fill_n(columns + j * lu.col_stride, lu.rows, T(0)), columns[j * lu.col_stride + first + j] = 1;
      code =
          factors->solve(real.name, 'N', farsolve_col_major(kType, columns, lu.rows, count, lu.col_stride));
    }
    if (code != FARSOLVE_OK) marks.put_in(lu);
    report(real, info, info_for(code));
  }

  void trtri(const char* half, In diagonal, In n, T* a, In lda, Out info) const {
    if (refuses_triangle(*half, array(a, n, n, lda))) return report(real, info, -4);
    real(half, diagonal, n, a, lda, info, kOneLetter, kOneLetter);
  }

  void trtrs(const char* half, In trans, In diagonal, In n, In nrhs, T* a, In lda, T* b, In ldb,
             Out info) const {
    const farsolve_array loads = array(b, n, nrhs, ldb);
    if (is_legal(loads) && refuses_triangle(*half, array(a, n, n, lda)))
      return fill_with_nans(loads), report(real, info, -6);
    real(half, trans, diagonal, n, nrhs, a, lda, b, ldb, info, kOneLetter, kOneLetter, kOneLetter);
  }

  void trcon(In norm, const char* half, In diagonal, In n, T* a, In lda, Real* rcond, void* work, void* more,
             Out info) const {
    if (refuses_triangle(*half, array(a, n, n, lda)))
      return *rcond = std::numeric_limits<Real>::quiet_NaN(), report(real, info, -5);
    real(norm, half, diagonal, n, a, lda, rcond, work, more, info, kOneLetter, kOneLetter, kOneLetter);
  }

  // LAPACK would compute NaNs from marks, and report success. Only the triangle's own corner counts, since
  // the other half of a workspace may have old marks.
  bool refuses_triangle(char half, const farsolve_array& a) const {
    if (a.rows < 2 || !is_legal(a)) return false;
    T* const corner = static_cast<T*>(a.data) + (a.rows - 1) * (is_one_of(half, "Uu") ? a.col_stride : 1);
    return Marks::begin(farsolve_vector(kType, corner, 1)) && (say(real.name, kNoFactors), true);
  }

  farsolve_array array(T* numbers, In rows, In cols, In leading) const {
    return {numbers, real.integers.read(rows),    real.integers.read(cols),
            1,       real.integers.read(leading), kType};
  }
  static bool is_legal(const farsolve_array& a) {
    return a.rows >= 0 && a.cols >= 0 && a.col_stride >= a.rows;
  }
  static bool is_marked(const farsolve_array& a) { return is_legal(a) && Factors::stands_in(a); }
  static bool is_large(const farsolve_array& a) {
    return a.rows >= stated_from_n().value_or(kDefaultFromN) && a.rows == a.cols && is_legal(a) &&
           a.cols >= std::max(2, Marks::fewest_columns(kType));  // one row has no swap to give a sign
  }

  RealRoutine real_one(const char* routine) const {
    RealRoutine found = RealRoutine::find((*real.name + std::string(routine)).c_str(), real.caller);
    return found.name = real.name, found;
  }

  // By LAPACK's own estimator, which asks for some five solves. The job's condition is of the scaled matrix.
  int estimate_inverse_norm(int64_t n, bool by_rows, Real& estimate, const auto& solve_for) const {
    const RealRoutine lacn2 = real_one("lacn2");
    std::vector<T> v(n), x(n);
    std::vector<int64_t> signs(n);  // these integers suit either width
    int64_t wanted = 0, state[3] = {};
    for (;;) {
      if constexpr (std::is_same_v<T, Real>) {
        lacn2(&n, v.data(), x.data(), signs.data(), &estimate, &wanted, state);
      } else {
        lacn2(&n, v.data(), x.data(), &estimate, &wanted, state);
      }
      if (wanted == 0) return FARSOLVE_OK;
      const char trans = (wanted == 1) != by_rows ? 'N' : 'C';
      const int code = solve_for(trans, x.data());
      if (code != FARSOLVE_OK) return code;
    }
  }
};

}  // namespace

// Octave's errors are exceptions, which pass through these.
#define FARSOLVE_CALL(p, T, type, routine, more_integers, ...) \
  Routines<T, type>{FARSOLVE_REAL_ROUTINE(#p #routine).suiting({__VA_ARGS__}, {info, more_integers})}.routine

#define FARSOLVE_ROUTINES(p, T, Real, type)                                                                  \
  void p##gesv_(In n, In nrhs, T* a, In lda, Out ipiv, T* b, In ldb, Out info) {                             \
    FARSOLVE_CALL(p, T, type, gesv, ipiv, n, nrhs, lda, ldb)(n, nrhs, a, lda, ipiv, b, ldb, info);           \
  }                                                                                                          \
  void p##getrf_(In m, In n, T* a, In lda, Out ipiv, Out info) {                                             \
    FARSOLVE_CALL(p, T, type, getrf, ipiv, m, n, lda)(m, n, a, lda, ipiv, info);                             \
  }                                                                                                          \
  void p##getrs_(const char* trans, In n, In nrhs, T* a, In lda, In ipiv, T* b, In ldb, Out info) {          \
    FARSOLVE_CALL(p, T, type, getrs, ipiv, n, nrhs, lda, ldb)(trans, n, nrhs, a, lda, ipiv, b, ldb, info);   \
  }                                                                                                          \
  void p##gecon_(const char* norm, In n, T* a, In lda, Real* anorm, Real* rcond, void* work, void* more,     \
                 Out info) {                                                                                 \
    FARSOLVE_CALL(p, T, type, gecon, nullptr, n, lda)(norm, n, a, lda, anorm, rcond, work, more, info);      \
  }                                                                                                          \
  void p##getri_(In n, T* a, In lda, In ipiv, void* work, In lwork, Out info) {                              \
    FARSOLVE_CALL(p, T, type, getri, ipiv, n, lda, lwork)(n, a, lda, ipiv, work, lwork, info);               \
  }                                                                                                          \
  void p##trtri_(const char* uplo, In diag, In n, T* a, In lda, Out info) {                                  \
    FARSOLVE_CALL(p, T, type, trtri, nullptr, n, lda)(uplo, diag, n, a, lda, info);                          \
  }                                                                                                          \
  void p##trtrs_(const char* uplo, In trans, In diag, In n, In nrhs, T* a, In lda, T* b, In ldb, Out info) { \
    FARSOLVE_CALL(p, T, type, trtrs, nullptr, n, nrhs, lda, ldb)                                             \
    (uplo, trans, diag, n, nrhs, a, lda, b, ldb, info);                                                      \
  }                                                                                                          \
  void p##trcon_(In norm, const char* uplo, In diag, In n, T* a, In lda, Real* rcond, void* work,            \
                 void* more, Out info) {                                                                     \
    FARSOLVE_CALL(p, T, type, trcon, nullptr, n, lda)(norm, uplo, diag, n, a, lda, rcond, work, more, info); \
  }                                                                                                          \
  void p##gesvx_(In fact, In trans, In n, In nrhs, Out a, In lda, Out af, In ldaf, Out ipiv, Out equed,      \
                 Out r, Out c, Out b, In ldb, Out x, In ldx, Out rcond, Out ferr, Out berr, Out work,        \
                 Out more, Out info) {                                                                       \
    drive(FARSOLVE_REAL_ROUTINE(#p "gesvx").suiting({n, nrhs, lda, ldaf, ldb, ldx}, {ipiv, info}), info,     \
          fact, trans, n, nrhs, a, lda, af, ldaf, ipiv, equed, r, c, b, ldb, x, ldx, rcond, ferr, berr,      \
          work, more, info, kOneLetter, kOneLetter, kOneLetter);                                             \
  }                                                                                                          \
  void p##gerfs_(In trans, In n, In nrhs, In a, In lda, In af, In ldaf, In ipiv, In b, In ldb, Out x,        \
                 In ldx, Out ferr, Out berr, Out work, Out more, Out info) {                                 \
    drive(FARSOLVE_REAL_ROUTINE(#p "gerfs").suiting({n, nrhs, lda, ldaf, ldb, ldx}, {ipiv, info}), info,     \
          trans, n, nrhs, a, lda, af, ldaf, ipiv, b, ldb, x, ldx, ferr, berr, work, more, info, kOneLetter); \
  }

#pragma GCC visibility push(default)
extern "C" {
FARSOLVE_ROUTINES(s, float, float, FARSOLVE_REAL_SINGLE)
FARSOLVE_ROUTINES(d, double, double, FARSOLVE_REAL)
FARSOLVE_ROUTINES(c, std::complex<float>, float, FARSOLVE_COMPLEX_SINGLE)
FARSOLVE_ROUTINES(z, std::complex<double>, double, FARSOLVE_COMPLEX)
}
#pragma GCC visibility pop

}  // namespace farsolve::lapack
