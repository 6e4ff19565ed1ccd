# How many digits the entries need

**The problem.** Rounding that leaves no trace cannot be refused. But its victim can be told: a floating net whose diagonal was 10⁻⁶ too large got an x with no warning.

**The decision.** Every result has the fewest digits d for which errors of 5·10⁻ᵈ cannot change x by a tenth, by Skeel's bound in the scaled unknowns. Over seven, it warns.
The user's own units would make every patch test in SI units warn, since its tractions are zero.

**How it is found.** The norms that the verdict has anyway give a bound for nothing. Against an explicit inverse it was up to 60 times too high on `dam`, and 300 times on patch tests of `thin-walled`.
So where it would cause a warning, two solves find the most sensitive row and its sum. The main job has lost the three solves that looked for soft motions.

**A wrong guess.** The first version sharpened only bounds of up to ten digits, since no bound seemed likely to be further off. At n = 1,500:

| family | by the norms | sharpened |
|---|---|---|
| `pile` | 13 | 5 |
| `layers` | 14 | 6 |
| `footings` | 12 | 4 |
| `tunnel` | 12 | 5 |
| `penalty-ties` | 11 | 9 |

Only the two families with penalty ties still warn. `dam` at n = 12,000 needs seven by the norms.

**Prints that count as exact.** Entries of three digits count as exact, as typed ones are, and so do whole numbers like 16310. Cantilevers that were printed so got an x that was up to 228% off, and needed only seven digits, so they had no warning.
Where the numbers could be a print of d digits, the warning now comes from d + 2 on. Asking for many different numbers first missed beams of equal members. A load case that reuses the verdict does not repeat this warning.

**What it costs.** A load case whose bound is over seven takes two more solves, which were not timed. Large random matrices warn, and rightly so in the worst case: at n = 1,000 they need seven digits.
