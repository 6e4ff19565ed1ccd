# One wrong clock ended pins

Found by an independent check of the clocks.

**How it showed.** After a power cut, the first worker back had a clock ten days off. If it was fast, pinned models were erased at once. If it was slow, pins that were made meanwhile ended when NTP mended it.

**Cause.** The first coordinator's clock became the cluster's time ([0141](0141-clock-skew.md)). [0853](0853-a-coordinator-that-started-with-a-wrong-clock.md) guarded the end of a pin by each machine's own clock, but not its start, nor what that one worker erased in etcd.

**Fix.** A time is *confirmed* if half of all workers' clocks are not behind it, and half are not ahead, which no minority can bring about. The coordinator asks for the clocks until it has such a time, and for as long as its own clock differs.
The others follow only a confirmed time. All that is erased for its age goes by `confirmed_time_s`, which stands at the last confirmed heartbeat until then. It also cannot run over five seconds ahead of the last look at the clock, which closes the half second between a jump and its notice.

**Test.** `ClusterTime.IsNotThatOfOneWrongClockWhichComesBackFirst` and `EndsNothingInTheMomentOfAJump`.

**Cost.** After a power cut, nothing expires until most workers are back. A coordinator with a wrong clock sends each worker one small request every 3 s. The heartbeat has two new fields, and workers of 6eb1987f do not answer the request.

**Rejected.** Counting the corrections in the heartbeats needs no request, but a heartbeat has no known age, and a newcomer's says 0 before it has compared anything. Refusing all work until the time is confirmed would also refuse `recover`.

**What is left.** If most clocks are wrong alike, the cluster believes them.

**What failed.** Among clocks that all differ, the middle one changed when a worker went, so the time now steps only if it is outvoted. And a correction that had been guessed rightly was not saved in a heartbeat. `test_clocks_that_are_hours_apart…` then failed in one whole run of two.
