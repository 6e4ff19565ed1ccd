# A transposed model was badly balanced

**Problem.** At [the peak](4211-the-peak-at-the-full-size.md), the skeleton rounds of some `valley` jobs did not pay, and one then spent 242 s in its LU. In the next run their roots had 35,844 of 60,000 unknowns and 53,912 of 105,000, and took 55 and 181 s. Another `valley` of 105,000 left 16,249.

**Wrong guess:** that their frequencies lay just under [the rule for short waves](1532-short-waves-take-fewer-digits.md). But `numeric_bench rounds` with one such job's seed and size left 13,619 of 60,000.
What they shared was `--by-columns`, which sends the example's transpose. Half of the peak's jobs do. On eight workers, `valley` of 12,000 took 11 solves, and its transpose 76.

**Cause.** The tiles are of a matrix whose rows are scaled by their sums, and whose columns then by their largest entries. In a collocation matrix, that second step lifts the diagonal of the weakly singular kernel.
In the transpose it cannot: those entries share each column with the other kernel's diagonal. So two rows in five had nothing over 1/16, and were matched with wrong columns too.

| `valley` 10,000 transposed, in blocks of 256 | matched entries under 1/8 | root, MB | solves |
|---|---|---|---|
| rows by sums, as before | 39% | 100 | 22 |
| then each row raised to its largest entry, in the old order | 10% | 69 | 20 |
| rows by largest entries, in the old order | 10% | 68 | 17 |
| **the same, ordered anew** | **0** | **40** | **13** |
| columns by sums and then rows, ordered anew | 0 | 33 | 13 |
| not transposed: by sums; by largest entries | 0; 0 | 53; 64 | 10; 10 |

One run each, with a random b. The mirrored balancing is best, but takes two more exact passes. The scales by largest entries are known already, and cost one more search for the largest entries.

**Decision.** If the sums drown more than one row in 64, the other scales are surveyed too, and are taken if they drown under a quarter as many. Rows that lack a strong entry do not count, since those have another remedy.

Of 29 engineering families at n = 3,000, none changed as it stands. Five transposes did, and took fewer solves: `valley` 9 for 19, `valley-top` 9 for 13, `coating` 11 for 21, `bearing` 32 for 39, and `inclusions` 12 for 13.
**At the next peak, the transposed `valley` of 60,000 left a root of 13,380,** whose LU took 29 s beside other jobs. That is one run, with another seed and other changes too.

**Left.** Transposed, at n = 3,000 with a random b, `cracks` takes 257 solves, `layers` 46, and `raft` loses its first attempt. Their scales go through the mending, which this does not touch.
Many transposes also take one more pass than their models. By reading it is the verdict's, in doubled precision.
