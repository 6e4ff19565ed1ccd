# Many jobs at once

**The problem.** Forty users got 115 jobs a minute. Nothing started while a job started or ended, every start changed the one counter of epochs (11 a second at best),
load cases on a matrix ran one at a time, a user had two places, and each running job polled the whole queue.

**Starts.** The dispatcher shows the scheduler its own starts and endings on top of the queue, and so need not wait until the voters show them. Starts that meet go into one transaction, up to 16.
Leasing blocks of epochs was the other way. It would break the order of epochs across jobs, by which a worker retires jobs that have ended.
The first version asserted that the running jobs are the active ones, and the simulation broke that at once: admission may wait for a peek, and jobs end meanwhile.

**Load cases.** A session owns its factors, and moves their slabs. Sharing one set between sessions would have touched both engines and their recovery. Merging the jobs' b into one would have given them one verdict.
So all jobs on a matrix go to one coordinator and take turns there, and the one whose turn it is runs the others' searches beside its own. Calls that come together are made as one.
A passenger takes only an x that has passed its own gate; after anything else it has its own turn, with the whole ladder. In the simulated world, 23 load cases at once each end within four times the time of one.
A load case that just misses a batch waits for it and then for its own.

**Faults.** A new holder of the role used to take over every job. It now asks each delegate whether it still has its job, and takes over only if not.

**Costs that grew with all jobs.** The sweep for missing records read every job each 30 s. It now does so once in a generation, and then reads a list that the jobs' own writes keep.
Collectors asked about one bucket at a time, with a commit for each that they dropped, on every worker. Their questions now go together.
Still growing: the dashboard's and `cluster`'s readings of the table, the list of matrices every two minutes, a quota's sum over its user's results, and the collectors' routine questions.

**Places.** Small and low-rank jobs now start out of turn if nobody else waits, and a user with nothing running gets a fourth low-rank place. By the cost model, a sweep of computed matrices at n = 105,000 on 256 workers
then runs 13 jobs at once, on 32 to 96 workers each. That was not run. A first version gave the fourth place to jobs of 250,000 too, which would leave a worker no page cache.

**Measured.** `bench/run crowd --clients 16`, one run of 15 s on a machine with a load of about 30 on 32 cores, before the collectors' change: 287 jobs a minute, median 2.35 s, p99 8.65 s, all answers right.
A job cost 32 commits, 0.43 CPU-seconds of the workers and 0.57 of the voters. The slowest were load cases on `dam` 6,000, with a median of 5.2 s.
With `--users 8 --kill`, one run of 24 s at a load of about 90: 172 a minute, median 6.9 s, p99 33 s, all answers right. The slowest were load cases on matrices that lie on many workers.
How much of that was the machine was not found out.
