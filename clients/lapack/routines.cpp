// ?gesv, ?getrf, ?getrs and ?gecon with LAPACK's arguments, on factors that the cluster holds. ?getri refuses
// those. All else goes to the real LAPACK: small orders, its own factors, and bad arguments.

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <limits>
#include <numeric>
#include <vector>

#include "clients/c/calls/farsolve_calls.h"
#include "clients/lapack/real_lapack.hpp"
#include "clients/stand_in/conventions.hpp"
#include "clients/stand_in/driver.hpp"
#include "clients/stand_in/factors.hpp"
#include "clients/stand_in/local_verdict.hpp"
#include "clients/stand_in/room.hpp"

namespace farsolve::lapack {
namespace {

using namespace stand_in;

using In = const void*;                // an integer
using Out = void*;                     // one or more
constexpr std::size_t kOneLetter = 1;  // Fortran passes a text's length after all the arguments

// Nothing, if A is left to the real library.
std::optional<int> send_and_factor(const char* name, const farsolve_array& a, Marks marks,
                                   farsolve_job& job) {
  const bool is_real = a.type == FARSOLVE_REAL || a.type == FARSOLVE_REAL_SINGLE;
  RoomWait room(name, a.rows);
  for (int rounds = 0;; ::sleep(1)) {
    int code = job ? FARSOLVE_OK
                   : farsolve_open_only_copy(marks.job_id().c_str(), a.rows,
                                             is_real ? FARSOLVE_REAL : FARSOLVE_COMPLEX, &job);
    if (code == FARSOLVE_OK) code = farsolve_set(job, "label", name);
    if (code == FARSOLVE_OK) code = set_stated_entry_error(job);
    if (code == FARSOLVE_OK) code = farsolve_set(job, "keep", Factors::kKeep);
    if (code == FARSOLVE_OK) code = farsolve_lu_factor(job, a);
    if (code == FARSOLVE_OK) return code;
    const RoomWait::Advice advice = room.after(code, marks);
    if (advice == RoomWait::Advice::factor_here) return std::nullopt;
    if (advice == RoomWait::Advice::try_again) continue;
    const bool waits = is_outage(code) && Factors::were_ever_held();
    if (!waits && ((!is_outage(code) && !is_over_quota(code)) || ++rounds == kRounds))
      return say(name, farsolve_message()), code;
    say(name, (std::string("trying again: ") + farsolve_message()).c_str());
  }
}

// Returns INFO, or likewise nothing. A is the third argument.
std::optional<int64_t> factor(const RealRoutine& real, const farsolve_array& a, Out pivots) {
  Factors::release_superseded();
  for (int64_t i = 0; i < a.rows; ++i) real.integers.write(pivots, 1, i);
  const Marks marks = Marks::fresh();
  farsolve_job job = 0;
  const std::optional<int> sent = send_and_factor(real.name, a, marks, job);
  if (!sent) return farsolve_close(job), std::nullopt;
  bool is_negative = false;
  int code = Factors::read_sign(real.name, job, *sent, is_negative);
  if (code == FARSOLVE_OK) real.integers.write(pivots, first_pivot(a.rows, is_negative));
  code = Factors::secure(real.name, job, code);
  const bool is_to_blame = code == FARSOLVE_INVALID && !is_finite(a);
  Factors::conclude(code, marks, a, a.rows, job);
  return is_to_blame ? -3 : info_for(code);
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

Piece whole(const farsolve_array& a) {
  Piece piece{a, std::vector<int64_t>(a.rows), std::vector<int64_t>(a.cols)};
  std::iota(piece.rows.begin(), piece.rows.end(), 0), std::iota(piece.cols.begin(), piece.cols.end(), 0);
  return piece;
}

// Every INFO of ours leaves through here.
void report(const RealRoutine& real, Out info, int64_t outcome) {
  real.integers.write(info, outcome);
  if (outcome == 0 || Driver::hear(outcome)) return;
  if (real.is_for_lapack)
    end_program(real.name, "a routine of LAPACK has called it, and would go on as if all were well");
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
  Team alone = {};

  void gesv(In n, In nrhs, T* a, In lda, Out pivots, T* b, In ldb, Out info) const {
    const farsolve_array matrix = array(a, n, n, lda), loads = array(b, n, nrhs, ldb);
    if (!is_large(matrix) || !is_legal(loads)) return real(n, nrhs, a, lda, pivots, b, ldb, info);
    const std::optional<int64_t> factored = factor(real, matrix, pivots);
    if (!factored) return report(real, info, factor_here(matrix, pivots, loads));
    int64_t outcome = *factored;
    // LAPACK solves nearly all that we call singular, so a program that ignores INFO would take B for x.
    if (outcome != 0) fill_with_nans(loads);
    if (outcome == 0 && loads.cols > 0) outcome = solve(real.name, 'N', matrix, 3, loads);
    // numpy has given us a copy of its A, and throws the factors away.
    if (real.is_for_numpy) Factors::discard(matrix);
    report(real, info, outcome);
  }

  void getrf(In m, In n, T* a, In lda, Out pivots, Out info) const {
    const farsolve_array matrix = array(a, m, n, lda);
    // numpy wants only a determinant, and would take any failure for one of 0. dsgesv wants solves that the
    // verdict may refuse as too rough, and would take their NaNs for convergence.
    if (!is_large(matrix) || real.is_for_numpy || real.is_for_mixed_precision)
      return real(m, n, a, lda, pivots, info);
    const std::optional<int64_t> outcome = factor(real, matrix, pivots);
    report(real, info,
           outcome ? *outcome
                   : factor_here(matrix, pivots, farsolve_col_major(kType, a, matrix.rows, 0, matrix.rows)));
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
    if (bad == 0 && loads.cols > 0) {
      // This comes first, since a triangular matrix that was once refused is its own factor.
      if (is_large(lu) && were_any_judged(alone) && were_judged(alone, lu, swaps_in(pivots, lu.rows)))
        return report(real, info, solve_here(*trans, lu, pivots, loads));
      if (is_marked(lu)) return report(real, info, solve(real.name, *trans, lu, 4, loads));
    }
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

  void getri(In n, T* a, In lda, In pivots, void* work, In work_size, Out info) const {
    if (real.integers.read(work_size) == kQuery || !is_marked(array(a, n, n, lda)))
      return real(n, a, lda, pivots, work, work_size, info);
    say(real.name, kNoFactors);
    report(real, info, -2);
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

  std::vector<int64_t> swaps_in(In pivots, int64_t n) const {
    std::vector<int64_t> swaps(n);
    for (int64_t i = 0; i < n; ++i)
      swaps[i] = real.integers.read(static_cast<const char*>(pivots) + i * real.integers.bytes) - 1;
    return swaps;
  }

  // `a` is the program's array, and may be the factors themselves. These integers suit either width.
  RealLu real_lu(const farsolve_array& a, const farsolve_array& factors, In pivots,
                 std::vector<T>& work) const {
    work.resize(a.rows * RealLu::kColumns);
    return {real.name,
            alone,
            whole(a),
            swaps_in(pivots, a.rows),
            whole(farsolve_col_major(kType, work.data(), a.rows, RealLu::kColumns, a.rows)),
            [factors, pivots, x = work.data(), getrs = real_one("getrs")](char trans, int64_t columns) {
              int64_t unused = 0;
              getrs(&trans, &factors.rows, &columns, factors.data, &factors.col_stride, pivots, x,
                    &factors.rows, &unused, kOneLetter);
            }};
  }

  // These two return INFO. A is the third argument of this one, and B the sixth.
  int64_t factor_here(const farsolve_array& a, Out pivots, const farsolve_array& b) const {
    const int64_t n = a.rows;
    T* const array = static_cast<T*>(a.data);
    int code = FARSOLVE_FAILED;
    try {
      check_room_for_copy(a);
      std::vector<T> copy(n * n), work;
      for (int64_t j = 0; j < n; ++j) std::copy_n(array + j * a.col_stride, n, &copy[j * n]);
      const farsolve_array factors = farsolve_col_major(kType, copy.data(), n, n, n);
      int64_t info = 0;
      if (is_finite(a)) real_one("getrf")(&n, &n, copy.data(), &n, pivots, &info);
      code = judge_and_solve(real_lu(a, factors, pivots, work), info != 0, whole(b), b.cols, [&] {
        for (int64_t j = 0; j < n; ++j) std::copy_n(&copy[j * n], n, array + j * a.col_stride);
      });
    } catch (const std::bad_alloc&) {
      say(real.name, c_library::kOutOfMemory);
    }
    if (code == FARSOLVE_OK) return 0;
    fill_with_nans(b);
    Factors::conclude(FARSOLVE_UNAVAILABLE, {}, a, n, 0);  // so that no later call takes it for factors
    return code != FARSOLVE_INVALID ? info_for(code) : is_finite(a) ? -6 : -3;
  }

  int64_t solve_here(char trans, const farsolve_array& lu, In pivots, const farsolve_array& b) const {
    int code = FARSOLVE_FAILED;
    try {
      std::vector<T> work;
      code = solve_and_judge(real_lu(lu, lu, pivots, work), trans, whole(b), b.cols);
    } catch (const std::bad_alloc&) {
      say(real.name, c_library::kOutOfMemory);
    }
    if (code != FARSOLVE_OK) fill_with_nans(b);
    return code == FARSOLVE_INVALID ? -7 : info_for(code);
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
