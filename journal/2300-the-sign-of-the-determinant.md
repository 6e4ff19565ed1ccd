# The stand-ins' pivots gave an arbitrary sign of the determinant

**Found by** an independent check of the stand-ins, and left open in [2006](2006-determinants-under-the-stand-in.md). A program that counts swaps and negative pivots gets ±1 whatever the arrays hold.

**Cause.** Nothing computed the sign, and that of approximate factors M need not be A's.

**Fix.** A stand-in's job asks for the sign. Each holder gives that of its slab or shelf, and the coordinator adds the permutations and the ties.
Unless the factors are FP64 ones, it then repeats e ← (I − M⁻¹A)·e on four random vectors. If they vanish, M⁻¹A has no negative eigenvalue.
If not, up to 48 motions are mended by a factor whose determinant is known, and the test is repeated. If that fails too, the ladder goes on.

IPIV(1) carries the sign. A NaN is neither negative nor positive, so the diagonal has an even number of them, and both ways of counting agree. A matrix of order 1 goes to the real library.

**Not chosen.** Factoring every stand-in's matrix densely in FP64, or on the caller's machine: either takes away the reason to use it.

**Tests.** `Determinant`, with up to 13 soft motions of the wrong sign; `test_kept_factors.py`; and `test_the_pivots_give_the_sign_of_the_determinant`.

**Cost.** For a real matrix, a few more passes and solves of four columns, and eight wider ones for each mending. Other jobs pay nothing. It was not timed.
