# The simulation denied a transposed job its second attempt

Found by seed 189 of `KeepsEveryPromiseForTransposedJobs`, which is beyond the usual sixty.

**How it showed.** "job2 needed a second attempt: The factors of A do not serve its transpose". No fault had struck, and FP64 then solved the job.

**Cause.** The test was wrong. It wants one attempt wherever the equilibrated A has a condition under 10⁴, here 68. But that says nothing of Aᵀ in its own scales, in which a transposed job is judged.
The matrix is `penalty-supports`. In A's scales, a row with a penalty of 10²⁰ has other entries near 10⁻²⁰, which Aᵀ's scales magnify by 2⁶⁸. They survive only if that row is the pivot of its own column.
Here row 9 has the larger entry in column 0, so LAPACK's sgetrf passes the penalty over too, and the tiny entries are rounded away. The service sees that, and factors again in Aᵀ's scales,
as [0616](0616-the-transpose-was-judged-in-the-wrong-scales.md) and [the client's page](../docs/submitting.md) say that it will.

**Fix.** The check excuses an attempt only if it is in FP32 and in A's scales, ends for that very reason, and the test itself finds that transposing magnifies some entry by 2²⁴ or more.
The next attempt is then held to the old check. The tiles of both are still compared with the replay.

**Cost.** None to the service.
