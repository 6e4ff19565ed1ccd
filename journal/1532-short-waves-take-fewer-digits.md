# Short waves take fewer digits

**Problem.** `valley-top` of 105,000 took 151 s on 256 machines ([1362](1362-the-new-solve-on-256-machines.md)). Two levels left a root of 43,315, whose LU took 88 s. Yet it needed only four or five iterations.

**Method.** `numeric_bench rounds`, groups of 512, one run each on a busy machine. *Iterations* are for nine digits. CPU times vary by a fifth.

| n | skeletons | tiles | levels | root | its factors, MB | CPU, s | chains, s | iterations |
|---|---|---|---|---|---|---|---|---|
| 52,000 | 1e-3 | 3e-4 | 1 | 26,190 | 899 | 185 | 1.8 | 4.2 |
| | 5e-3 | 5e-3 | 1 | 19,573 | 327 | 71 | 1.5 | 10.4 |
| | **1e-2** | **3e-3** | **1** | 15,474 | 293 | 65 | 1.3 | 10.8 |
| | 1e-2 | 1e-3 | 2 | 10,310 | 248 | 99 | 1.4, 6.7 | 10.0 |
| | 3e-2 | 3e-3 | 2 | 5,619 | 67 | 47 | 1.2, 3.6 | 39.6 |
| | | 1e-2 | 0 | 52,000 | 712 | 109 | | 7.6 |
| 105,000 | 1e-2 | 5e-3 | 1 | 31,298 | 721 | 169 | 1.3 | 12.9 |
| | 1e-2 | 1e-2 | 1 | 32,175 | 560 | 167 | 1.3 | 27.5 |
| | 1e-2 | 5e-3 | 2 | 19,952 | 368 | 185 | 1.3, 7.8 | over 60 |

**Decision.** Both tolerances are ten times looser, and there is one level. That is a third of the arithmetic and of the root's bytes, for two and a half times the iterations. A second loose level falls off a cliff, and its chain costs what it saves.

**Only waves may have this.** At 20,000, with 1e-2 and 5e-3, the iterations of `dam` went from 4.4 to 23, `slit` from 6.3 to 32, and `tunnel` from 11 to 43. The ranks tell them apart before any task runs:

| rank of a tile of 512 | `valley-top`, 20,000 to 105,000 | `valley` | `tunnel` | `bridge` | `slit` | `dam` |
|---|---|---|---|---|---|---|
| the 13th closest | 47, 54, 53 | 35 | 35 | 30 | 23 | 18 |
| the median | 39, 34, 27 | 30 | 19 | 16 | 19 | 14 |

We first meant to go by the median, but it falls with n. A resonant model with ranks this high will iterate for long, or lose its first attempt. We have no such example.

**What is left.** The root still has 30% of the unknowns, since a skeleton must resolve every wavelength of its group. Only a method that uses the directions of the waves would do better.
