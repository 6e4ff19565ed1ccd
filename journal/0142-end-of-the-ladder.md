# A matrix that exhausts the ladder

Hard matrices are solved or called singular well before the last rung, so one had to be sought. With 1 on the diagonal
and −s above it, the inverse holds s^(n−1).

| n | s^(n−1) | outcome |
|---|---|---|
| 40 | 2^1035, 2^1050 | singular at the second attempt, 8 runs of 8 |
| 40 | 2^1065 | five attempts, then failed: 4 runs of 4, each with its own shuffles |
| 100 | 1e396, 1e792 | singular by an exactly zero pivot, once the columns were shuffled |

In the narrow window between, solving overflows while the smallest pivot is not yet zero. Sparse matrices with entries
across 30 to 300 orders of magnitude were called singular at the second attempt.

Tiny panels at the other end, on eight workers at 25-40 ms and a loaded machine:

| n | d | solve | a worker's peak memory |
|---|---|---|---|
| 600 | 1 | 43 s | 84 MB |
| 2,000 | 3 | 47 s | 101 MB |

That is 68 ms a step in both, or about two round trips, so nothing was changed.
