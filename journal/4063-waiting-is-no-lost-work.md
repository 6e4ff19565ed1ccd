# A wait for frozen workers is no lost work

**Problem.** An audit under faults saw `lost_work_s` of 24, with a budget of 15. A batch's work was the time since the batch before it, and that one had waited for frozen workers.

| option | |
|---|---|
| leave out all time in which a member is silent | Of 250 workers one is always paused, so nothing would ever be worth saving |
| cap every batch at the budget | The figure could no longer show a broken promise |
| the helper reports its calls' median times | One exact pass has no median |
| **doubt only a batch during which a worker was given up, or came back** | chosen |

Such a batch counts until the trouble, or as the longest healthy one, whichever is more. It always counts up to a tenth of the budget, which is enough to have it saved at once.
A long batch that is counted short risks little, since its helper saves the iterates every twentieth of the budget.

**Checked** by unit tests of [the clock](../src/job/coordinator/epoch/work_clock.hpp). The audit was not run again. The coordinator's own replies are still timed by the wall clock, and are saved at once when they are long.
