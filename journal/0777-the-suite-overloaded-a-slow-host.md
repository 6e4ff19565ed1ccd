# The suite overloaded a slow host

Found by CI, which took 48 minutes where it had taken 22, and failed five tests on real clusters.

**How it showed.** Only one report was kept: `test_a_complex_job_restores_lost_tiles_from_a_snapshot` waited 180 s for its job to reach the step of its fault. On a host that withheld half of the processor time, at a load of 200, it failed again, after 207 s.
So did `test_every_promise_holds_under_load_and_random_faults`, in three runs of six. The two whose reports were read had kept every promise, but had checked no low-rank answer.
The other three passed four times of four there, so **their causes are not known**: the one-way cut of a site that took an upload, the race of two clients for one id, and a commit after its upload has expired.

**Cause.** Eleven cluster tests, each of over two cores, ran beside the simulation and the sanitizers' builds. A low priority keeps those neither from the disk nor from the host's share.
And how far the storm's users get in 75 s depends on the machine.

**Fix.** The cluster tests follow the other stages, seven at once on 32 cores. No limit of theirs has changed. The summary now gives each failure's reason.

**Test.** `test_every_promise_holds_under_load_and_random_faults` was wrong. It has the same seed, load and checks, but after its 75 s the load and the faults go on until a low-rank answer has been read. Two independent checks found it as strict.

**Cost.** The suite takes longer on a quick machine. On the slow host it then passed, already built, in 42 minutes.
