# A manual a third as long

**Problem.** docs/ had 64,200 words in 45 pages. A third was past runs, and another third listed each rule and constant of the store, the queue and recovery. Pages disagreed: one said that a job is admitted only if it fits densely, and another that it need not.

**Options.** We thought of keeping the pages on internals beside their code. That would have hidden the words, and they would have gone on repeating constants that the code already names and explains.

**Choice.** Each page serves one reader's task. What was cut went to these places:

| what | where it is now |
|---|---|
| past runs, and the calculation of the ten minutes | entries 1726 to 1731, word for word |
| the audit's rules and the list of promises, 6,700 words | beside the audit, in tests/audit |
| the table of metrics | docs/reference; it is the one page there that is not generated |
| the cost model's equations | its headers |
| the reasons behind the store, the queue, recovery and the voters | docs/design.md |
| their thresholds and timeouts | only in the code, and in git's history at 4918b189 |
