// LAPACKE refuses an A with NaNs before it calls LAPACK. So marks go to its _work routines, which do not
// look.

#include "clients/lapack/real_lapack.hpp"
#include "clients/stand_in/marks.hpp"

namespace farsolve::lapack {
namespace {

// An integer of either width, by value. It is passed on as it came.
using Word = intptr_t;

bool is_marked(void* a, Word n, int type) { return stand_in::Marks::begin({a, int32_t(n), 1, 1, 1, type}); }

}  // namespace

#define FARSOLVE_PASS_ON(name) FARSOLVE_REAL_ROUTINE("LAPACKE_" name).call<Word>

#define FARSOLVE_ROUTINES(p, Real, type)                                                                    \
  Word LAPACKE_##p##getrs(int order, char trans, Word n, Word nrhs, void* a, Word lda, void* ipiv, void* b, \
                          Word ldb) noexcept {                                                              \
    if (!is_marked(a, n, type))                                                                             \
      return FARSOLVE_PASS_ON(#p "getrs")(order, trans, n, nrhs, a, lda, ipiv, b, ldb);                     \
    return FARSOLVE_PASS_ON(#p "getrs_work")(order, trans, n, nrhs, a, lda, ipiv, b, ldb);                  \
  }                                                                                                         \
  Word LAPACKE_##p##getri(int order, Word n, void* a, Word lda, void* ipiv) noexcept {                      \
    if (!is_marked(a, n, type)) return FARSOLVE_PASS_ON(#p "getri")(order, n, a, lda, ipiv);                \
    return FARSOLVE_PASS_ON(#p "getri_work")(order, n, a, lda, ipiv, nullptr, n);                           \
  }                                                                                                         \
  Word LAPACKE_##p##gecon(int order, char norm, Word n, void* a, Word lda, Real anorm,                      \
                          Real* rcond) noexcept {                                                           \
    if (!is_marked(a, n, type)) return FARSOLVE_PASS_ON(#p "gecon")(order, norm, n, a, lda, anorm, rcond);  \
    return FARSOLVE_PASS_ON(#p "gecon_work")(order, norm, n, a, lda, anorm, rcond, nullptr, nullptr);       \
  }

#pragma GCC visibility push(default)
extern "C" {
FARSOLVE_ROUTINES(s, float, FARSOLVE_REAL_SINGLE)
FARSOLVE_ROUTINES(d, double, FARSOLVE_REAL)
FARSOLVE_ROUTINES(c, float, FARSOLVE_COMPLEX_SINGLE)
FARSOLVE_ROUTINES(z, double, FARSOLVE_COMPLEX)
}
#pragma GCC visibility pop

}  // namespace farsolve::lapack
