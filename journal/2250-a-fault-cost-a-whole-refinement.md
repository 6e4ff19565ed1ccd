# A fault cost a whole refinement, or a whole ordering

**Found by** an independent check of the fourth promise. With a budget of 15 s and links of 100 Mbit/s, a kill in the fourth pass of a dense job repeated all passes. If the coordinator lived, the job reported next to nothing as lost.
The ordering was a known exception ([1508](1508-saving-before-the-panels.md)).

**Cause.** Only whole batches and a finished order were saved. Within a batch, the coordinator kept the first 96 MB of replies in its memory, and what it repeated beyond those was not counted.

| option | |
|---|---|
| save the iterates | The probe and the condition estimate start afresh, and take as many passes. With one right-hand side it would save nothing |
| size batches by time | The same: one column cannot be cut |
| **save the replies** | The search is deterministic, so it asks the same questions again. It serves the ordering too |

**Fix.** `ReplyCache` puts its replies into the store once they stand for a fortieth of the budget, in the background. At a twentieth, or when its memory is full, the next call waits for that. A reply is found only by the digest of the input, the attempt, the pivots, the scales and the question.
A model's checksums are saved with it, and the next coordinator's referee hears them first, so the gate still sees one matrix. Replies that were not kept, cannot be read or are never asked for again count as lost work.

**Tests.** `test_lost_refinement.py`, which was expected to fail and is unchanged; `LongBatch` and `LongStage`; `Computed.OneBitThatChangesAfterPassesWereSaved…`.

**Cost.** None for a stage of under 15 s. A longer one stores all its replies, three times the batch's size for each step, which on slow links can take longer than the step.
The case that showed the bug now keeps its budget.

**Left.** The unit is one call, so a single pass or solve that outlasts the budget is lost whole. So is a helper's batch, if its backup goes too, and the search of a load case that rides along with another.
A next coordinator with less memory takes a narrower batch, and cannot use the replies.
