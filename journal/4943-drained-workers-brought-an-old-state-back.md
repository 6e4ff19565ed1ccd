# Drained workers brought an old state back

**Known** from [3200](3200-a-majority-proves-nothing-without-the-voters.md) and [4711](4711-two-issues-that-stay.md).

**How it showed.** Two workers of eight were retired, three that had died were removed too, and a job was solved on the others. The voters went back to copies from before, and only the five started. They served, and the job's id was free.

**Cause.** A worker is removed while it is down, so its disk never learns of it.

**Fix.** `remove` cannot reach the worker, but the step before can: the runbook says to drain it, stop it and remove it. A worker that is stopped while it drains now notes `has_left` on its disk, before it shows as down.
A founding must have its majority both with those workers and without them. Then it has one in every roster in between, whichever of them were removed. The note goes once the worker has been a member again.

4711 expected a new step for the operator. None is needed, since a stop by a signal is itself what tells this from a power cut.

| option | why not |
|---|---|
| Mark a worker as soon as it drains | Two that drain, and a power cut that takes three others, is a covered fault |
| Mark every worker that is stopped | After a planned stop of the whole cluster, one dead worker would keep it down |
| Count no marked worker at all | One marked worker and three lost ones would stop eight, though four of the other seven are a majority |

No covered fault waits for it: a marked worker was down until the founding, so it is part of the minority.

**It is a small gain.** Only about a third of the workers can drain at once, and each batch knows that the earlier ones were removed. So retired workers alone were never a majority of their latest roster. The note only keeps them from making one with dead ones.

**Tests.** `ReturningWorkers.ThatWereDrainedAndStopped*`, and `test_retired_workers_do_not_help_dead_ones_to_bring_an_old_state_back`.

**Cost.** If the whole cluster is stopped during a drain, it needs most of the workers that do not drain to start again.

**Left, and no fix is possible:** a majority that had died, or was stopped without a drain, before its removal. Take two runs. In one, the power is cut, and three of eight workers are lost. In the other, five die at that moment and are removed, the three go on, and later the voters go back to copies of that moment.
Every disk that starts has the same bytes in both. The first must serve with no operator, so the second does. `ReturningWorkers.ThatHadDiedAreExpectedToFail…` stays.
