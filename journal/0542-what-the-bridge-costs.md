# `bridge` is slower than `dam` by its ranks, and three ways to save on them gained nothing

**Problem.** At n = 32,000 on 16 workers `bridge` takes 10 to 11 s and `dam` under 9. Loading and refinement are within 0.4 s of each other. The LU takes 5.0 s against 3.2.

**Why.** Its factors have 11.3% of the entries against 8.2%, and 62 dense tiles off the diagonal against 3. A holder recompresses for 1.65 s against 0.97, and updates for 0.46 against 0.24.
A step takes 78 ms against 49, of which the panel itself is 24 against 18. No one part stands out. Of the cycles in updates and recompression, 32% form the terms L·U,
19% are the interpolative decomposition, 18% orthogonalise, 13% sample and 10% project.

| tried | CPU time off the chain | solve, s, on three matrices |
|---|---|---|
| **as it is** | 1 | 10.7, 10.4, 10.1 |
| sums stay factored up to twice a dense tile's size, and 32 steps are put off instead of 16 | 0.89 | 10.2, 10.5, 10.5 |
| up to four times, and 64 steps | 0.81 | 10.6, 10.8, 10.1 |
| the second row, with tiles of 400 | | 10.2, 10.3, 9.8 |
| unpacked products up to a width of 96 or 160 | no change | |

**Decision.** None is kept: the gains are within the scatter, and putting more steps off takes up to 120 MB more. We had guessed that the holders' CPU time was the limit. It is the chain:
the last recompression of the next column, 20 ms, then its panel, then a hop. **The aim of 9 s stays missed.** That recompression would have to leave the chain, or be shared among workers.
