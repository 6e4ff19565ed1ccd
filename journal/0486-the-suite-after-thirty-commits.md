# What the whole suite found after thirty commits, and where its time goes

Each change had run only the tests that it seemed to affect. At c2cc26f, 7 of 658 Python tests then failed, and a unit test, and seed 883 of the simulation.
None of the Python failures was a test of the dense method that `auto` had sent to low rank: nearly all are smaller than n = 4,000, or name a narrow panel.

| failure | cause | remedy |
|---|---|---|
| a played day lost a job | two of four workers were down, and `commit` called the parts on them missing, with exit 2. Senders that have exited cannot repeat them | parts are missing only once most workers have answered; otherwise it is exit 3 |
| uploads stood still beside three full disks of eight | the room for b and x was demanded of all workers but an eighth | no minority of full disks holds an upload up |
| the protection left out a block | it was read from a voter that lagged by a hop | that reading is confirmed |
| four tests of skewed clocks | they restarted the coordinator and took it to keep its role, which it no longer does ([0412](0412-a-worker-that-keeps-restarting.md)) | they start another worker first, and wait until it has the role |
| the metrics' labels | `voter` is new, and shows only if the coordinator happens to be asked | it is listed |

An hour later, at 1b13e33, the watchdog's test failed. It did not read the watchdog's socket during its solve, so after ten signs the worker stood still in
`sd_notify`, and a slow upload let that come before the disk call that was meant to hang. It now keeps reading, as systemd does.
And a download from the dashboard never arrived. The likely cause, which the failure did not record, is that Chromium drops its requests when another
cluster's network devices come or go. The page now repeats a download that is dropped.

**Time.** The tests took 4,400 s between them, on a machine that others kept busy. A quarter is `test_faults.py`. The longest are the storm (105 s), the rolling restart (76),
flipped messages (65), the two restorations from a snapshot (63 each) and the three faults under a mixed queue (54 each). They wait for timeouts and round trips, which
are what they test. A better order would gain nothing, since the short tests of the shared cluster already come last.

We had allowed four cores for a test. Over seven minutes of tests that start their own clusters, three at once used 2.4 cores on average, 4.0 at the 95th percentile and
5.9 at most, with 4.3 GB resident at most. So `scripts/test` now allows three, which makes 11 processes on 32 cores instead of 8. The gain has not been timed on an idle machine.
