# Refinement with low-rank factors stalled on a penalty's row

Found by the review of 0cc5034.

**How it showed.** A model of condition 8 that penalties of 1e20 hold needed a second, dense attempt (seed 701469 of `*ManyRhs`). Its x was right.
With the entries under the tolerance dropped, as compression does, up to 3.5% of random load cases stopped at a componentwise error of 1e-12 to 1e-10.

**Cause.** GCR takes a direction's image from the difference of two residuals, so it is exact only to the rounding of the large rows. The penalty's row
is thirty orders smaller, and the last to be right. By then the images are noise, and combining them made the error 30 to 800 times larger at every step.
Setting the noise aside would have prevented that, but is skipped on what looks like the last step.

**Fix.** If a right-hand side is about to be given up although its normwise error is at the level of rounding, it goes back to its best iterate, and takes plain
steps with the noise set aside. Whatever was solved before takes the same steps as before.

**What did not work.** Dropping the directions whenever noise is set aside changed nothing. Keeping their images to the unsatisfied rows failed far more often than before.

**Test.** `RoughFactors.SolveEveryLoadCaseOfASmallModelThatPenaltiesHold`: 70 of its 2,000 load cases were refused, and now none is. Seed 701469 passes.

**Cost.** Some five more passes in an attempt that stalls like this and still fails.
