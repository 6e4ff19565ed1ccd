# A dense attempt ran beside its parity

Found by an independent tester, and left open by [0850](0850-low-rank-factors-exceeded-a-workers-memory.md).

**How it showed.** With `auto` at n = 17,000 on seven workers of 752 MiB, three of them down, the dense attempt after a low-rank one got workers killed for memory. `--method dense` alone peaked at 613 MiB.

**Cause.** A dense job waited for its deferred parity only if it had made no attempt yet. After a low-rank attempt, the parity of the whole matrix was made while the tiles were loaded and factored.
Between the two attempts the workers went from 80 to as much as 296 MiB, and during the load one had 680 MiB of live buffers for 275 MiB of tiles. Nothing had reserved that.

**Fix.** A later dense attempt waits for the parity too, unless each of its workers has 350 MiB beyond what the job needs. The job keeps its time of start.

**Test.** `Provisional.OnTightWorkersAJobThatGoesDenseLaterWaitsForItsParity`. Without the fix, the dense attempt begins while the job is still provisional, and it fails.
`test_on_tight_workers_a_job_that_goes_dense_later_waits_for_its_parity` does the same on real processes, but has passed without the fix too.
The first rerun of the tester's case, on an overloaded machine, ran out of time before the dense attempt.

**Cost.** On tight workers such a job starts its dense attempt later, and waits for room on the disks like one that is dense from the start.

**Not covered.** Parity that is overdue (`defer_parity_s`), and that of other jobs, is still made beside a running attempt.

**Afterwards** the tester's case ran to its end, and holds: the job is solved, no worker dies, and the fullest has 680 of its 752 MiB.
Another job's upload and parity beside a dense attempt, at the same order, raised the fullest worker by about 180 MiB. It stayed within `memory_mb` in both runs: 626 of 1,090 MiB on four workers, and 672 of 752 MiB on four of seven.
Nothing reserves that memory, and it did not always fit: [0938](0938-uploads-beside-a-dense-job-exceed-the-memory.md).
