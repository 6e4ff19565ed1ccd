# The suite's stages run side by side

**Problem.** `scripts/test` took 17 minutes on 32 cores, and 26 in a fresh clone. On two cores it had never ended ([0357](0357-a-clean-machine-and-two-cores.md)).

Each stage left most cores idle: the tests on real clusters wait for round trips, one process ran all of `node_test` for five minutes, and the fuzzers are 12 processes.

| change | why |
|---|---|
| The four stages run at once, all but the cluster tests at the lowest priority | Ninja runs them, since it already keeps their output apart, passes on Ctrl-C, and goes on after a failure |
| Each unit suite has four shards, and the cluster tests 13 processes for 11 | |
| The compiler cache uses relative paths | A fresh clone in another folder built in 25 s |

**Not done.** Starting the longest tests first would gain little, since none takes over two minutes and the short ones come last. Precompiled headers in the ordinary build would save
part of two minutes on 32 cores, and bypass the cache, as they do in the sanitizers' builds. Less optimisation in the tests could change which copy of a template the linker takes, and so its rounding.

**Measured,** in a fresh clone, while other work kept the load between 50 and 210: 15.1 minutes in all. The build took 1.7, and then lint 0.9, the cluster tests 10.2, the unit tests
and the simulation 11.2, and the sanitizers 13.5. It has not been timed on an idle machine. One test of the dashboard failed, at a load of about 100: it found a link `silent`, after a probe had gone unanswered.

## Two cores

The tests that start their own clusters need the processor for about a minute each there, and there are nearly two hundred. So most are skipped, with the reason.
The cluster tests that remained took 37 minutes on two cores of that busy machine: 615 passed, 155 were skipped, and one failed. Eleven of those minutes went to four files that share a cluster
of their own, and these are now skipped too. The unit tests and the simulation passed there in 13.5 minutes. With a cold build, that should make some 75 minutes, but the whole has not been run in one piece.

**The failure was a real race,** in the C library's queue of sends. A `flush` reported the first refusal while other requests were under way. The caller mended the cause, a late refusal arrived, and the next call
failed with it. A request that set out before the caller went on is now simply sent again.
