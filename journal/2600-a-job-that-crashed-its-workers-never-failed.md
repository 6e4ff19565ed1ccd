# A job that crashed its workers, or outgrew their memory, stopped them and never failed

**Known** from [2252](2252-a-deadly-job-stopped-half-of-a-small-cluster.md). Under a real cap of 250 MB, on workers that believed they had 4,000, one dense model stopped four workers of four in its first epoch.

**Cause.** Only a job's later coordinators started again after a crash, and nobody did after the kernel's kill. The record cannot tell such deaths from covered faults ([0638](0638-a-harmless-job-is-paused-for-good.md)), so no count of them may fail a job early.

**Fix.** The dying process can tell.

- Any worker that coordinates or has a session executes itself again on a crash, and carries over at which checkpoint of which job that was. A forked copy leaves the core file.
- A decoy process is the kernel's first victim. If it dies while the worker has a job and over half of its memory, the worker does the same.
- Workers tell their crashes at the next fence. A job fails once half of them, at two sites, have each crashed twice at one place with no other job. With another it is set aside, so that they are tried apart.
  A kill or a power cut leaves no such note, and a minority or a site is not believed. So no covered fault fails a job.

**What failed.** A decoy with only `oom_score_adj` 1000 was never picked. That adds the limit to its score, and the worker's resident size is over the limit, by 47 MB of libraries that are charged elsewhere. So the decoy maps one megabyte 128 times.
A supervising parent has no race, but every script that signals or measures a node by its process id would meet the wrong process.

**Tests.** `test_deadly_jobs.py`. Every cluster test, and the audit, now looks for such restarts in the logs, since a crash no longer shows as a node that is down.
The job above, on a machine with five times as much work as cores: in seven runs of seven, each worker started again three times and none stopped. The job then failed with its reason.

**Cost.** About 12 MB and an idle process for each worker.

**Left.** The decoy's 8 MB buy milliseconds, and a cgroup that is killed as a whole gets none. Such deaths look like a machine's. On four workers the first is a covered fault, so the job must be given to a second: no rule passes the expected failure that shows this.
A job that crashes only a few workers of many is paused as stalled, and not failed.
