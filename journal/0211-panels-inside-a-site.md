# Rows across sites, against panels inside a site

HPL's best layout keeps each panel inside one site. With a table for a placement that is a dozen lines: commit `a2b5ca8` has it, as
the setting `panels_in_one_site`. The tournament then stays in one site, but the multipliers cross to the other three, and most of the
input is loaded from afar.

`bench/run solve -n 16000 -d 256 --precision fp64 --pin --mbit M`, on a quiet 32-core EPYC, 16 workers, 25-40 ms. The layouts
alternated; one run each, and the first row was the machine's first. Bytes are the links' own count.

| Gbit/s a pair | layout | load, s | factor, s | solve, s | WAN ÷ matrix |
|---|---|---|---|---|---|
| 1 | rows | 1.32 | 13.19 | **16.07** | 1.79 |
| 1 | panels | 2.65 | 14.89 | 19.08 | 2.44 |
| 2 | rows | 0.60 | 10.80 | **12.85** | 1.79 |
| 2 | panels | 1.44 | 10.02 | 12.96 | 2.44 |
| 10 | rows | 0.57 | 11.02 | 13.05 | 1.79 |
| 10 | panels | 0.87 | 9.36 | **11.69** | 2.44 |

**Rows stay.** Panels win by a tenth on fast links, at a size where the steps' latency is most of the time. They lose on slow links, and with the
upload's 2.19 they send 4.63 times the matrix where 4 is allowed; rows send 3.98. A larger n was not run. It should favour rows, since bytes grow
as n² and the hops that are saved as n. The engine was not tuned for the rival.
