# When a program is done with its factors

**Problem.** Our `?getrf` overwrites A with [marks](1061-marks-in-place-of-factors.md), so the cluster's copy is the only one, and must be pinned.
LAPACK has no call that frees factors. A sweep of 100 frequencies would pin 17 TB.

| free the matrix | verdict |
|---|---|
| at exit | fills the disks during a sweep |
| when the same address is factored again | wrong for LAPACKE by rows, which factors every matrix in one temporary, and for `lu(:, :, k) = a`. It never frees SciPy's arrays, which come at new addresses |
| keep the latest few | any number is wrong for some program |
| leave it a cache | a full disk or two lost ones end the program |
| **when its marks are nowhere in memory** | chosen |

The marks fill n² numbers, so two samples for each column's length find any copy, transposed too. At n = 100,000 that is 200,000 samples for 80 GB.
The kernel reads them (`process_vm_readv`), since another thread may unmap the memory. `/proc/self/smaps` tells which mappings are worth it: OpenBLAS reserves gigabytes that it never touches.
The search runs before each factorisation, and took 0.36 CPU-seconds for 3.2 GB, once, on a busy machine.
In any doubt, as without `/proc` or for a tiny matrix, the matrix stays until the program ends.
Factors that are only in a file or on a GPU meanwhile are freed, and their next solve fails loudly.

A float has 22 spare bits, and a file of "factors" from another run would match once in some 100,000 tries. So three columns in turn carry 15 bits of the key each.

**What real callers taught us.** Each was a failing test first.

- LAPACKE refuses an A with NaNs before it calls `?getrs`. We now supply `LAPACKE_?getrs` and `LAPACKE_?gecon`, which send marks to the `_work` routines. Switching its check off would have hidden other NaNs.
- `numpy.linalg.det` returns 0 for any INFO but 0, so an outage became a determinant. numpy calls `?getrf` for nothing else, and those calls stay with LAPACK.
- OpenBLAS 0.3.21 prints a bad argument of `?getrs`, and does not set INFO.

**By reasoning.** `RTLD_NEXT` does not see the LAPACK of a Python module, so the caller's own libraries are searched next. The integers' width comes from how many bytes that LAPACK's `ILAVER` writes.
A failed `?getrf` leaves marks too, or a program that ignores INFO would solve with a matrix that is not factored.

**A public code.** MultiFEBE 2.0.2 was built with a shared OpenBLAS, and linked again with `pkg-config --libs farsolve-lapack` from the bundle. No source changed.
Its tutorial of the Soria arch dam on a fixed base (complex, n = 9,684) ran at three frequencies, with scaling, the condition and refinement switched on. So it calls `zgetrf`, `zgecon`, `zgetrs`, and LAPACK's `zgerfs`, which calls our `zgetrs`.

| Hz | condition, LAPACK | condition, stand-in | displacements differ by | tractions differ by |
|---|---|---|---|---|
| 0.5 | 91837.78497710437 | 91837.78497710566 | 1e-14 | 2e-9 |
| 4.5 | 310246.2017929119 | 310246.2017929101 | 1e-12 | 1e-11 |
| 9.0 | 536665.3659400552 | 536665.3659400523 | 9e-13 | 8e-12 |

Differences are over the largest value of their kind. `zgerfs` bounds either answer's error by 2e-9. The audit log shows each matrix deleted before the next was sent, and the last at exit.
The tutorial with a compliant base ended before its first solve, with LAPACK alone, and was not pursued.
