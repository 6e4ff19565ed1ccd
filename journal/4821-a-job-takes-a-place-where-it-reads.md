# A job takes a place where it reads

**Found by** a review of the design, and shown with six coded jobs on sixteen workers under hard caps: ten workers ran out of memory.

**Cause.** Below 16 GiB a job in a long queue was given a few workers, and only those were charged. But every holder of its matrix decodes and caches for it. The queue's outline of a running job did not even name its team.
And a reservation was always the first rung's, so newcomers were let in beside a job on the FP64 rung as if it were small.

**Fix.** A reservation has *readers*: the matrix's team, or all workers if a coded matrix has none. Each gives the job a place, and an eighth of its memory up to 175 MiB. Such a job no longer spares workers for a long queue, since that frees none.
The outline names the precision of the latest low-rank attempt. On the FP64 rung the numbers count four times, which is their width and not a fit. A job that steps onto that rung does not queue first: its reservation grows at once, and if its workers then lack the room, it goes back into the queue with the larger one.

**What the fix broke.** With readers counted, three small jobs took all the places that load cases shared with them. In the test of overload, two load cases of 4 s queued for 44 and 54 s.
Load cases now have places of their own, reserve an eighth of a small worker, and pass a waiting job while older ones run. Then 13 of 14 queued for a second at most, and one for 21 s, which we did not trace.

**Not counted:** the readers of a dense job, and those of a raw matrix without a team. Neither keeps much, and a sweep of small jobs would be down to three at a time.

**Cost.** Of twelve coded jobs of 12,000 that lie on the same workers, four now run at once, and all twelve did.

**Tests.** `Peak.AJobTakesAPlace*`, `Peak.TheFp64Rung*`, `Peak.ALoadCaseWaits*`. The case of the six jobs holds.
`test_peak.py` runs jobs, load cases and products together under hard caps, with a slow worker and a lost site. It guards the whole, and is too small to show this bug: the code before passed it too.
