# One table of a job's stages

**The problem.** No one place showed a job's states. "Acknowledged" is an absent field, and the rules against going back were four conditions in the middle of the code that writes records. Coded uploads and teams will add to both.

**The choice.** `control/jobs/lifecycle` derives a stage from the state and that field, and has a 9 × 9 table. Three `static_assert`s say that sets of stages are closed: the acknowledged, the ended and the spent.
It allows exactly what the old conditions did. The record is unchanged, so no format is raised.

**Not chosen.**

- Storing the stage. Two releases serve side by side, and the earlier one would not keep it in step.
- A tighter table, without "uploading → running", for instance. Small jobs and commits that fail at once take such short cuts, and a refusal in a path that no test runs would be a new way to stall a job. The table says what the promises need.

**Left.** Most comparisons of `state()` are still spread over the code, and phases and outcomes are still strings.
