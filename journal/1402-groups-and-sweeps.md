# Groups and sweeps

**Problem.** Deleting 92 jobs took a shell loop and 148 s. A sweep must go on after an interruption, and never take an old result for a changed model.

**A group is only a field of its jobs,** and belongs to their owner, so that an admin's `delete --group` cannot hit another's. The client lists the group and handles 32 jobs at a time by the old routes.
A record for the group would have needed its own durability and its own place in a founding. Without a quorum a list has only the unfinished jobs, so the commands for groups refuse it.

**A sweep keeps no state.** A job's id holds a digest of the program, the data, the parameter, b and the options, and the commit still compares the input. Each result has that digest as a comment in its .npy header.

| not chosen | why |
|---|---|
| ids by position | an inserted frequency would make every later id conflict |
| a manifest in the folder | it can disagree with the files after a crash |
| a few jobs in flight | the cluster would stop when the client does |

The first job goes alone, so the model is sent once, and a refused sweep erases nothing.

| 100 jobs of n = 600, on 8 workers in four sites, on a busy machine; one run | s |
|---|---|
| `sweep`, four submissions at a time | 52 |
| `sweep`, twelve at a time | 39 |
| `result --group` | 2.0 |
| `delete --group`, two runs | 2.6, 3.2 |

With four, the workers waited for the submissions, each of which tries the model and computes its b.

In one run, a sweep of 30 met a killed worker and 15 s without a quorum. The same command solved all, with 30 jobs.
