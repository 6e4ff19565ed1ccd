# The BEM examples: constant elements laid like brickwork

**Problem.** The models must exist for every n, give any row by itself, and cost a few nanoseconds an entry:
n = 250,000 is 6e10 entries.

**Options for the elements** (weighed, not timed).
- Linear or quadratic elements converge faster, but a conforming mesh has only certain node counts, and a
  mixed boundary needs special equations at its corners.
- Constant elements need no conformity, so a face can take any number of them. Chosen. The n mod 3 leftover
  unknowns are displacements at a point inside the body: real equations, not padding.

**Options for the far field.** An element is integrated by its centre alone from K diameters away. One core of
a busy machine; errors are for a point force outside the dam at n = 4,802.

| K | ns an entry, n = 4,000 | n = 250,000 | displacement error | traction error |
|---|---|---|---|---|
| 3 | 6.6 | 5.2 | 3.32% | 11.66% |
| 6 | 9.7 | 5.1 | 3.34% | 11.68% |
| 1,000 (always Gauss) | 25.7 | 23.8 | 3.39% | 11.74% |

The error is the elements', not the quadrature's. K = 6 costs nothing at the sizes that matter. The loop is
scalar: nine entries share a square root and a division, and 5 ns is 1.2 s on each of 256 machines.

**What failed.** The thin-walled bodies do not converge at sizes a test can afford. At n = 302, 1,202 and
4,802 the bridge's reactions miss its load by 8.6, 6.0 and 11.8%, and the channel's by 12.4, 13.8 and 12.3%.
The first suspect was the one-point rule, but Gauss points everywhere give 11.9% and 12.3% at the largest
size. The elements are still wider than the walls are thick, where constant elements are known to be poor.
The families stay, for their matrices, and docs/examples.md says so.
