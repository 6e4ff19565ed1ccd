# A model of 250,000 on one machine did not hang: its spare hosts were busy

**Problem.** `bench/run computed -n 250000` had not ended within 140 s, three times ([1553](1553-the-aims-on-one-machine-again.md)).

**Method.** `dam` as a model on 16 pinned workers, on quiet EPYC cores without AVX-512. One run of each commit, on two virtual machines. The second waited for its host's cores, and `perf` ran throughout the first and in part of the second.
CPU-seconds are the whole machine's.

| seconds | ordering | compressing | level 1 | level 2 | root | refining | CPU |
|---|---|---|---|---|---|---|---|
| `4918b189` | 3.3 | 10.9 | **29.2** | 6.8 | 0.8 | 45.2 | 1,364 |
| `d0ca413d` | 4.0 | 12.3 | **6.6** | 4.4 | 1.4 | 52.5 | 1,110 |

The first job took 99 s. We suppose that the cluster's start and the check of x took it past the limit.

**Level 1** has 64 s of tasks, or 4 s on 16 cores. A spare host began a task after 0.5 s of silence. Hosts that exchange 160 MB each leave pings unanswered for that long, and every spare adds to the traffic.
We did not count the runs here. The trace of n = 1,000,000 on 256 machines has ten surveys on a worker that owns four, and its first round took 51 s.

| change | why |
|---|---|
| a spare waits 0.5 s, and 1 s more for each 15 MB of a worker's share, up to 5 s | it would have to fetch its inputs behind its own. A worker that is lost, or refuses connections, is still passed at once |
| a wait that has itself overslept looks again 0.1 s later | a worker's own pause looked like its peers' silence |
| patches are not filled to or from a host whose turn in level 2 is at most a round away | in the healthy trace, that level's second round took 2.1 s, and ended when the filling did |

These were timed only together. On 256 machines with pauses, level 2 of the stored `dam` then took 8.3 s, against 10.5 on other machines, and of the model 7.7, against 6.7 on quicker ones. So the third change has shown no gain there.
**A pause still costs about 2 s at each barrier,** since among 245 groups some pair of twins is nearly always paused or catching up. Each link now comes from two relays, which is not timed.

## The aim of half of hmat-oss is missed

hmat-oss took 415 CPU-seconds and five passes to reach 1.5e-15, and 369 to reach 2.5e-12. That is one run on a loaded machine with AVX-512, so not the same processor as ours.

Of our 1,110 CPU-seconds, 275 are before the rounds, 126 in the rounds and the root, and 709 in refining, mostly its three passes.
In the first profile the kernel had 248 s, the products 127, and the checksum with its copy 111. GCC made three multiplications of each 32-bit product. One loop with intrinsics now copies and sums, and its gain was lost in the noise of the second machine.
Nine digits would spare a pass, and double a copy of 10.6 GB. We did not try that at this size.

## Smaller changes

| change | evidence |
|---|---|
| a row's checksum comes before its columns are permuted, and so brings it into the cache in order | a loop that imitates both took 5.4, 5.1 and 4.9 ns an entry before, and 3.3, 2.5 and 4.1 after, in turn on a loaded machine |
| up to 24 workers keep their own strips as patches | at 48,000 on 16, only 8 multiplied, and a root of 2,548 took 1.7 s beside the filling. Half of the filling is gone. Not timed |
| a request for a part's only copy passes a slow reader's queue | by reading. Not timed |

## Tried or weighed, and left

- Tiles of 750 or 1,000 at n = 48,000: loading and factoring took 10.2 and 9.9 s, against 10.2. One noisy run each.
- Fetching the columns during the compression's tail would gain about 0.6 s by the traces, and would slow the last compressors. Not built.
