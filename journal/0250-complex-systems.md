# Complex systems through the same engine

**Problem.** The tile engine was already instantiated for complex numbers. Everything around it took an entry for eight bytes: the parts, the
disk claims, the memory plan, the cost model, and the scaling, refinement and gate.

| option | |
|---|---|
| The real system of order 2n, made by the client | No change to the service. But it has twice the bytes and twice the flops, and the gate would judge another system, in other norms. Not built. |
| A second text of the gate and the refinement | Two copies of the code on which promise 2 rests. Not built. |
| **One text, on an `Entry` that is `double` or complex** | chosen |

Real jobs are as they were. The simulation's table of paths for seeds 1 to 100 was the same, count for count, before and after, and so were
the verdicts, passes and errors of `numeric_bench answers` for five families in both precisions.

**A real matrix with complex loads stays real.** The plan was to let the client promote it. That doubles the upload and quadruples the
arithmetic, and cannot serve a stored matrix at all. But n × k complex entries, row after row, *are* n × 2k real ones. So a job has
two dtypes, and only the transposition of b and x knows. The parts' residuals bound the complex one up to √2 in the normwise measure,
so the gate's bound is divided by that.

**The scaling looks at the larger part, and the norms at the modulus.** A second survey, after a takeover, must find the same exponents
as the first, on any CPU. A computed modulus near a power of two could fall either way, and every entry of a Fourier matrix is there. The larger
part is exact, and is finite even where the modulus overflows.

**Equal bytes.** A real b of n × 2 and a complex one of n × 1 have the same digests, so the job's digest names the dtype. Real jobs keep the digests that
they had. For large n, a complex part can also have exactly a real part's size. A commit that lists no digests could then take the first half of
a complex matrix for a whole real one, so it must name the dtype that was uploaded.

**Do the tests notice?** We planted six mistakes:

| mistake | noticed by |
|---|---|
| GCR's inner product without conjugation, or with only its real part | the count of steps when three equations are turned |
| no conjugation before the adjoint GEMM of the residual | many load cases |
| \|re\| + \|im\| for the modulus in \|A\|\|x\|; only the real part of the residual | the gate against extended precision |
| conjugated signs in the condition estimate | nothing, at first |

The estimator takes four columns, and any overlap with the heavy one finds it. Even the test that we had written for this mistake passed,
because its decoys bent the signs. Its matrix now makes the conjugates cancel exactly, and it fails as it should.

**Faults.** The simulation has a campaign that keeps each seed's world and faults and replaces its systems; tiles are judged against a complex replay.
Seeds 1 to 150 are in the suite, and 151 to 2,000 passed at ca9400d. It found no bug.
Two storms of 180 s kept every promise, with 25 and 23 faults. Of the second one's 124 jobs, 30 had a complex matrix, and 4 complex loads on a real one.

**A tolerance that failed under `OPENBLAS_CORETYPE=Haswell`.** The test was wrong. It compared one product of two Gaussian complex numbers with plain
loops, and allowed 4ε whatever their size. The difference was 9.16e-16, which is √(4² + 1²)·ε: one unit in the last place of a part between 4 and 8, and ε in the other part.
That is what fusing a multiplication with an addition changes. The tolerance now counts two roundings for a complex term ([0300](0300-one-rounding.md)).
