# An independent check of models and patches

**Problem.** Models, sweeps and patches had been tested only with their authors' inputs. This check used them from the documents, with kernels of its own, on 8 workers at 4 sites, 4 to 8 ms apart.
numpy checked the answers' componentwise residuals. The largest n was 15,001.

**What held.** The service gave no wrong x, lost no acknowledged job, gave no id two results, and let nobody use what was not shared.

| tried | |
|---|---|
| models | C, C++ and Fortran; n from 1; points that are missing, equal, random, or of 10³⁰⁰; isolated far entries of 50 and of 10⁻⁷; incompressible, singular, complex, transposed; one entry that crashes, hangs, sleeps, is NaN or varies; a decoy file and socket |
| patches | crossing, appending, float32, complex, transposed, scaled by 10¹², singular and then mended, on dense and low-rank bases |
| mixing up | 96 jobs, 24 at a time, on branches and parameters that differ by 10⁻⁶; four clients that race for one id |
| faults | 100 jobs of sweeps and a chain of 50 patches under kills, pauses and cuts. With jobs held: three workers wiped, every node killed, every voter wiped |
| room | deleting the base and the middle of a chain; eviction; the disks were empty 30 s after the last deletion |

**What was mended.**

| found | cause and remedy |
|---|---|
| Python solved another system for a complex numpy parameter | `float()` drops the imaginary part with only a warning. It is refused |
| A Fortran program that followed matrices.md patched the wrong rows | The page said that indices count from 0, and the module counts from 1 |
| A sweep with a quota exited 5 beside another sweep, or when its killed run had left an upload | It waited only for its own group's committed jobs. It now waits for any of the user's, says so, and completes its own uploads. Two sweeps with a quota of 3, each killed ten times while workers restarted, then ended with 30 jobs each |
| `model check` refused an ordinary Fortran kernel, with advice that did not help | At -O3, gfortran takes `exp` and `cos` from glibc's vector library even without -ffast-math, and a loop's remainder from the scalar one. `-B` in the .pc file now finds an empty math-vector-fortran.h. `-nostdinc` would do too, but C shares these options. Such loops are no longer vectorised; the cost was not measured |
| After a sweep's mesh was corrected, the old jobs stayed ahead of the new, unmentioned | A warning. Only a request may cancel a job |
| A truncated program was said to have crashed | Its segments are compared with its size |

Old files stay if a changed sweep is refused, or killed before its first job is accepted. That was left: all go before the first new one comes, so a folder never mixes two sweeps.

**Times.** Seconds by the client's clock, the range of three runs on a machine with a load of about 100. They show only that no interface lags.

| | n | command line | Python | Fortran, through C |
|---|---|---|---|---|
| a model | 200 | 0.6 | 0.5–0.6 | 0.5–0.6 |
| | 9,000 | 4.2–5.7 | 4.7–5.3 | 3.5–5.8 |
| 20 rows | 200 | 0.7–1.1 | 0.6–0.7 | 0.7–0.8 |
| | 9,000 | 1.6–2.4 | 1.3–2.8 | 1.3–1.7 |

Sending all of A took 0.4 and 6.9 s, once each, so a tiny matrix is quicker sent than patched.
The worst gap is a model that is slow to open: it is opened twice for the trial before the job opens it. A model that opens or spins also holds a worker's compute thread, and other jobs of 1 s took up to 8 meanwhile.
