# Ordering from the entries alone, and what hostile matrices did to it

**Problem.** Tiles have low rank only if each block's unknowns lie close together. We get no coordinates, and rows and columns may each be in any order.

**The way.** Take each row's 20 largest entries, match rows to columns, and let METIS cut that graph into blocks.

| choice | measured (`dam`; `bridge`: percent of entries / GMRES iterations, n = 30,000, shuffled) |
|---|---|
| scale rows by their largest entry | 8.2/8; 9.3/7, with 331 unmatched rows and 900 winners from outside the diagonal tile |
| **by their sums** | 8.2/6; 9.1/7, with none of either |
| scale the columns first | 10.0/6; 11.9/6 against 9.3/8; 11.6/7 at that day's floor. Rejected: one penalty row sets a column's scale |
| 16 neighbours, and updates put off for 16 steps | 7.1/6; 9.1/7 |
| **METIS** against Scotch | 0.06 to 0.12 s against 0.32 to 0.41 |
| clustered against the given order, n = 16,000 | `dam` 12.4 against 15.0%, `bridge` 17.4 against 54, `helmholtz` 14.1 against 16.5 |

**Hostile matrices,** at n of about 8,000: percent of entries / passes. Those without a family's name were made with numpy, by other formulations
than our examples'. The prototype ran on the given order, at its own tolerance of 1e-3 and tile of 1,000.

| | given order | rows and columns shuffled | prototype |
|---|---|---|---|
| Laplace, mixed conditions, graded box | 11/5 | 11/5 | 15/5 |
| two plates half an element apart | 12/6 | 12/6 | 17/6 |
| 27 spheres | 15/5 | 15/5 | 19/6 |
| two zones, conductivities 1 and 100 | 13/5 | 13/5 | 20/6 |
| a crack, hypersingular | 10/7 | 10/7 | 17/5 |
| `dam`, all x before all y | 28/5 | 29/5 | 26/6 |
| `thin-walled`; `penalty-supports` | 19/7; 21/5 | 19/7; 20/6 | 22/7; 25/4 |
| wires: a helix; a grid; 727 dipoles | 8/6; 17/6; 14/8 | 8/6; 17/6; 14/8 | 14/5; 20/7; 18/10 |
| `antennas` | 19/12 | 19/14 | 18/32 |
| waves of 10; 4 points to a wavelength | 17/5; 34/5 | 17/5; 33/5 | 22/5; 34/5 |
| `dam` with relative noise of 1e-4 | 27/5 | 30/5 | 27/6 |
| `dam` with 6; 100 dense constraints | 31/5; 41/9 | 36/5; 37/8 | 22/14; 37/16 |
| exp(−5r) in a volume | 38/9 | 35/9 | 20/13 |
| log r in the plane, 200 across | 8/9 | **114**/5 | 13/13 |
| waves of 2 points to a wavelength | **76**/5 | **77**/5 | 68/5 |
| `dam` with relative noise of 1e-2 | **96**/5 | **95**/4 | 53/5 |
| Laplace, with noise of 1e-5 of its largest entry | **100**/3 | **100**/3 | dense |
| a stray entry in each row; three | **67**/5; **90**/8 | **67**/5; **90**/7 | 70/6; 92/8 |
| `dam`, 300 pairs tied by penalties of 1e8 | falls to dense | falls to dense | no convergence |

**What they found.** Dense columns were every row's neighbours. With 24 of them a shuffled `dam` had 69%, and with 100 it had 101% in either order. Now the search
ignores a column whose mean entry is over 1/16 of its largest, unless most columns are nearly as heavy, and what stays unmatched forms the last block. That gave 25 and 37 to 41%.

**The sample** looks at 64 consecutive rows. Low rank in them shows nothing if the rows are shuffled, so it first asks whether the logarithms of the entries' sizes
are correlated from row to row. It accepted every matrix above that compresses, in both orders, and rejects random ones.

**What remains.** It also accepts the bold cases, which are kernels too. They go dense only when the compressed matrix turns out to have over 60% of
the entries, after three passes over the input, or when the factors outgrow their memory. We did not build a test for noise into the sample: in scattered rows, noise looks
like a short wave, and wrongly rejecting a model costs far more. And where the largest entries are the farthest, as for log r, a shuffled matrix cannot be ordered.
