# Booked for low rank, and again if it goes dense

**Problem.** The queue booked every job as a dense one in FP64: 2.8 GB on each of 256 workers at n = 250,000. So two such jobs never ran together, though a low-rank
one needs 0.5 GB for a minute and then only its team. `estimate` said 86 s for a solve of 23.5.

**Options.**
- *Keep the low-rank booking and ask for more when the job climbs.* Two jobs that both climb wait for each other's memory for ever.
- *Book the dense memory anyway, and only the time for low rank.* No deadlock, and no second job.
- **Give everything up and queue again.** The job keeps its place, since the order is by the revision that first listed it. It costs a write, a read and a second roll call.
  On an idle cluster the job gets both berths at once and sheds the dense one after its sample, so a lone `random` pays nothing.

A stale hint can still show such a job as running, and the dispatcher resumes running jobs without booking them. So `begin_epoch` refuses it any berth but a dense one.

**Teams.** Each job's `form_team` chose the same first 64 workers. Asking the workers what they hold fails when two jobs compress at the same time, which is the usual case, so the queue
books the rings. Our first try booked 40 workers a site, to include the slabs: the third job's ring then overlapped in a site of 64. Now it books 32, and slabs are placed by lot.

**Coordinators.** One worker held the role for every job, and each job's ordering, polls and refinement ran on its one core. A second job now gets a *deputy*. The appointment is a fenced write to the job's record,
so no lease is needed: a deputy may begin epochs only while the record names it, and the holder ends that by beginning one itself. Passing the mandate in a call instead would have let a
delayed deputy take the job back. A job that has run before gets no deputy, which keeps the count of coordinators that it has outlived as it was. **The gain is not measured.**

**The model** has ten constants, fitted to the first two of these runs of `dam` on 64 one-core machines, and then to the others. It is no test of it that they agree.

| n | survey and neighbours | ordering | gather and compress | factor | refine | solve | factors, MB |
|---|---|---|---|---|---|---|---|
| 64,000 | 1.2 | 1.0 | 4.3 | 7.7, 8.3 | 7.0, 7.6 | 21.7, 23.5 | 317 |
| 125,000 | 8.7 | 1.9 | 17 | 19.1 | 38.1 | 86.5 | 671 |
| 64,000, at a tolerance of 3e-4 | | | | 10.8 | 4.5 | 21.7 | 420 |
| 125,000, likewise | 6.2 | 1.6 | 14 | 27.6 | 16.7 | 67.3 | 980 |

We had guessed that the factors grow as n^1.4, and it is n^1.12 to n^1.27. A pass takes five times as long at the larger size, not four: 2 GB a worker no longer stay in the page cache.

**A second mistake.** With 32 workers in a ring, those runs said little of a holder's arithmetic, and the model was 1.5 to 2.4 times too high on 4 and 16 local workers. We fitted it to these too.
Runs after that, one each, and all but the last on a machine busy with other work:

| workers | n | solve, s | `estimate` | the job's first promise |
|---|---|---|---|---|
| 8 | 10,000 | 3.1 | +13% | 0% |
| 8 | 16,000 | 4.5 | **+33%** | +17% |
| 16 | 20,000 | 5.8 | +26% | −10% |
| 4 | three of 12,000 at once | 12 to 15 | | **−65%**, −30%, +4% |
| 8 | 12,000, 13,000 and 14,000 at once | 7 to 9 | | +16%, −16%, **−44%** |
| 64 machines, all pausing, three crashes | 64,000, 85,000 and 75,000 at once | 70 to 98 | | **−70%**, **−48%**, −29% |

The worst is each time the job that started first. It is promised the time of a job alone, since the model does not know of the uploads behind it, nor of pauses.
