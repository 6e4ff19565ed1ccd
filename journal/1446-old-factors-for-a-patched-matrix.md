# Old factors for a patched matrix

**Problem.** When should the base's factors serve a patched matrix, and how?

## Tried: the old factors as a preconditioner

In numpy, on the examples at n = 2,400 with 150 changed unknowns and an exact old LU. The numbers are GMRES
steps to 1e-9, stopped at 120. Each step is a pass over A. The last three columns add an exact solve of the changed block.

| example | change | old factors alone | block Jacobi | one-sided | two-sided |
|---|---|---|---|---|---|
| dam | appended | 65 | 29 | 15 | 15 |
| dam | from another seed | 103 | 89 | 49 | 49 |
| dam | 5% noise | 9 | 28 | 6 | 5 |
| dam | springs | 25 | 15 | 13 | 13 |
| dam | weaker coupling | 14 | 18 | 12 | 11 |
| cracks | 5% noise | 9 | 120 | 112 | 110 |
| cracks | springs | 19 | 120 | 120 | 120 |
| cracks | appended | 120 | 120 | 120 | 120 |
| contact-springs | weaker coupling | 35 | 47 | 41 | 36 |
| valley | weaker coupling | 19 | 25 | 19 | 18 |

No variant is dependable. In layers and inclusions the changed block was singular. The experiment paired rows
with columns by index and did not match them, which may be why the block solves did so badly.

## Chosen

Exact bordering with the old factors (`numeric/refinement/bordering`), whose cost depends on the number of changed
lines and not on what changed in them. `scheduler/borrowing` weighs it against factoring afresh as one weighs
renting against buying, so that a chain does not go on paying for ever larger corrections.
Journal 1445 has the times.

## Open

- The rule's price of 20 ns for each byte of solved vectors is an estimate, not a measurement. Those vectors all
  pass through the coordinator, which also holds the correction: at most a third of its memory and n/8 lines.
- Each job makes its correction anew.
- Keeping the base's order and tiles, and compressing only what changed, was not built. It is the next thing to
  try for patches of a few percent.
