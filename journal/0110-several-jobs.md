# Several jobs at once

**The problem.** With one job at a time, a burst paid every job's wide-area steps, loading and refinement end to
end, while the cores idled. The rules that replaced it are in [docs/queue.md](../docs/sizing.md).

**Measured.** `bench/run burst -n 6400 --workers 8`: twelve jobs of n = 1,600 to 6,400 from four clients, 25-40 ms,
2 Gbit/s a pair, uploads counted. One run each, unpinned, on 32 cores that were heavily loaded by other work, so
only large differences mean anything.

| | all done after, s | factorisations an hour | median job, s | slowest job, s |
|---|---|---|---|---|
| one at a time (`max_running_jobs=1`) | 42.7 | 1,011 | 23.7 | 32.1 |
| the default | 24.5 | 1,763 | 13.7 | 18.5 |
| one job a site (`one_site_up_to_n`) | 23.0 | 1,875 | 11.2 | 17.5 |
| four HPL runs side by side, no upload | 3.5 | 12,203 | 2.8 | 3.5 |

At this size the default keeps every job in one site too, so the two middle rows do not tell them apart.
HPL is seven times ahead: the whole burst is under four seconds of its arithmetic, and it stores nothing.

**Choices, by argument and not by measurement.**

- *The schedule is a function of etcd's queue.* Each entry carries an outline of its job. State in the coordinator
  would have needed a handover, and a wide-area call for every `status` of a waiting job.
- *The oldest job goes first, but not strictly.* A large job saturates the cores, so under strict priority a small
  one would wait for its end after all. Ordering by expected end would depend on estimates that can be far off.
- *Memory is reserved in FP64.* The fallback can come as late as the refinement, which is just when the next job
  has started. Spilling to disk remains as the net when workers are lost.
- *A fence lists the running jobs.* One worker-wide epoch used to stop a cancelled job whose dismissal was lost, and
  told a worker which tiles it could drop. The list does both, and applies only to earlier epochs, so a late fence
  cannot stop a newer job.
- *All workers stay in a small job's crew.* Its parts lie everywhere, and the residuals are computed where they lie.
