# The x of a matrix that was left to the real library got no verdict

**Replaced in part:** [3250](3250-the-stand-ins-second-solver-is-gone.md) deletes the stand-ins' second solver.

**Left open** in [2675](2675-the-real-library-solved-a-floating-body.md), and caused by [2651](2651-earlier-matrices-gave-way.md). A rounded floating body got an x from `?gesv`, and any floating body from `p?gesv`.
An independent check also found that `?gesv` refused a sound matrix if room returned meanwhile: the real routine called our `?getrf`, which then went to the cluster.

**Fix.** The stand-ins carry the service's `find_answer`. The real `?getrf` factors a copy, and the verdict multiplies by the program's own A, which is overwritten only if it passes. Under ScaLAPACK the root runs it, and the others serve its products and solves.
`?getrf` is judged with one random load. A later `?getrs` knows such factors by their checksum, and is judged with P·L·U in place of A.

**Not chosen.** Refusing whenever the condition times the digits' rounding reaches a tenth. That refuses exact Laplacians, and misses noise in long numbers.
Keeping the copy for later solves would double the memory of a program that has already filled the cluster.

**What failed.** |L|·|U| in place of |A| refused later solves in single precision from a condition of 10⁴. A's row sums now cap it, times what one trial solve shows of the factors' errors.

**Left.** Factors that reach another program have the bits of any others, and get the real library's x. Their matrix has passed, but those loads are not judged.
Wilkinson's matrix, whose factors are useless, is refused, where the cluster solves it. A later solve is refused from a condition that is about ten times lower than the cluster's limit. `?getrf` refuses at once what the cluster would refuse at the first solve.

**Tests.** `test_no_room.py`.

**Cost.** Memory for one more matrix during the call, and under ScaLAPACK during each later solve. Without it the call fails, and leaves A.
Each call takes some ten solves, and several passes in extended precision on one thread for each right-hand side. An independent check timed it: a `dgetrs` of order 4,000 takes 0.38 s in place of 0.006 s, and an inverse of order 1,200 takes 13 s in place of 0.19 s. That would be 17 hours at order 20,000. [3050](3050-the-local-verdict-took-hours-for-many-loads.md) has the costs since.

The whole suite then found that the library needed two more routines of BLACS from every program. They are weak symbols now, and `test_the_stand_in_blames_no_argument_for_a_job_that_is_too_large` links again.
