# A broken connection ended a dense epoch

**Problem.** The test that flips a bit in every 4 MB of the workers' messages took 198 and 288 s in two runs of the suite, and gives up on a job after 180.
A flip closes its connection, and any failed call ended the epoch. Loading and gathering the slabs each move about 9 MB, and begin again in the next epoch. So about one try in ten got through, with ever longer waits between.

**Options.** Sending again inside the transport would cover every call, but each side would have to keep what is not yet acknowledged. We did not build it. Repeating every call is wrong, since a triangular solve's contributions add up.

**Choice.** The two calls that carry the bulk are tried up to five times, if they fail within 2 s. A slower failure means a dead link, which only a new epoch avoids.
A holder takes each part's rows once, because a late twin of the request would overwrite tiles that have been scaled since.

| the test, unchanged, by turns on a busy machine | before | after |
|---|---|---|
| seconds | 46, 76, 221 | 35, 30, 36 |
| epochs that ended early | 24, 37, 82 | 24, 8, 10 |

A connection that breaks during a dense triangular solve still ends the epoch.
