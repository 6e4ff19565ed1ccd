# Factors that stay here, and the hint

**Problem.** `solve --here` factored again for each load, and nobody with a cluster learnt that their own machine would be sooner.

**A process keeps the factors.** In the library, the solver would bring its BLAS and threads into the user's process. A file of factors needs a format. So `lu_factor(here=True)` starts the command, and talks to it through pipes. It ends when its input does, so a crash leaves nothing behind.

**A must not change.** An array is copied into a file without a name, so it may change as in SciPy. A user's file is not copied, since it may be larger than the free disk. Each pass compares each row with the checksum of its first reading, which also catches a write through a memory map that leaves the file's times alone. Both ways of writing are tested.

`dam` from a file in memory, on four cores of a machine with a load of 150. Wall seconds; single solves are medians of five, and the rest were run once.

| n | factor | one solve | 100 columns | `solve(here=True)` | SciPy: factor | and one solve, unverified |
|---|---|---|---|---|---|---|
| 1,000 | 0.08 | 0.02 | 0.10 | 0.15 | 1.1, with its start | under 0.001 |
| 4,000 | 0.86 | 0.11 | 0.65 | 1.1 | 1.7 | 0.006 |
| 12,000, dense | 9.8 | 1.4 | 5.4 | 7.7 | 12 | 0.045 |
| 12,000, low rank | 4.3 | 0.9 | 6.0 | 5.6 | | |

A solve is five to ten times quicker than starting afresh, and twenty to thirty times slower than SciPy's, since it reads all of A a few times.

**The hint watches the upload itself.** The probe that chooses the coding runs only from 1 GiB on, and only if the workers have room for a raw matrix. The line's own count is always there, and leaves out time in which the line waits for the sender, which `--here` would spend too. After 3 s of sending, the hint compares:

- the upload: all of A's bytes at that rate, or a fifth if it may be coded
- `--here`: 25 core-seconds for each GB, and dense factors at 40 Gflop/s a core. We measured 5 for each GB above, and 14 at n = 48,000 ([3640](3640-a-solve-in-one-process.md)). A file that is too large for the cache adds six readings at 0.5 GB/s.

It needs a minute and a factor of three. With a cap of 1 Mbit/s it measured 1.02. It does not sample A, so it says "if it compresses".
