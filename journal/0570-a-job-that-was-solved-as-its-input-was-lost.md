# A job that was solved as its input was lost

**Problem.** On a quiet machine a test of [0500](0500-solving-before-the-acknowledgement.md) waited two minutes for an id to come free. Meanwhile a worker logged, every 1.4 s,
that the job's matrix "has been evicted". The test wipes both copies of a part of a running job. Its logs were gone when we looked, so we moved the wipe across the job's last second:

| 12 s after the wipe, the job was | runs of 14 | that sentence |
|---|---|---|
| still running, and would have been paused | 1 | never |
| **solved, and not acknowledged** | 4 | every 1.2 to 1.6 s |
| solved and acknowledged | 9 | never |

So the last pass had already seen every row. Such a job rightly keeps its id, since it has a result. **The test was wrong:** from its first step, its job lasts 1.5 s, and the wipe took 0.4.
It now runs at round trips of 300 ms until the wipe, and says so if the job ends first. A simulated test covers the other order.

**The system was wrong in two lesser ways.** The sentence was meant for a borrowed matrix. And the coordinator would have asked every worker once a second for the hour of `upload_expiry_s`,
though a client that sends the parts again acknowledges the job itself. It now logs each reason once, and backs off to 30 s.

## Three seeds

- **1042 and 4155** ended a ladder of `--method low-rank` with tiles of width 1, which took 400 virtual seconds against 15 for the rung before. Tasks grow with the square of the number of tiles or more,
  so a retry now stops at a width of 8. Skipping the rung after `ill_conditioned` would have mended only 4155.
- **8882** blamed a job for four lost coordinators, three of which were the one worker that was left, taking over from itself. A machine that keeps restarting looks just so, and the job has taken
  no other worker with it. That now counts as an outage, of which it takes ten ([0411](0411-blaming-a-job-for-its-coordinators.md)).
