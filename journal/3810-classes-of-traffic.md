# Classes of traffic

**The problem.** Beside uploads on full links, a load case of 2 s took 22 to 30 s, and 16 of those went to storing its b. On 256 machines a solved job stayed unacknowledged for eight minutes beside another upload.
By reading, a solve waited behind uploads in four places: the block writer's memory, the one bulk connection to each peer, the 0.2 s of queue that bulk keeps on a link, and the io threads.

**The invariant.** A fiber has a class. Its own scopes, its offloads, its requests, their handlers and their replies have the same. What has no class is a solve's, as everything was before.
A service's scope does not inherit: a loop that an upload happened to start would serve solves in the uploads' class for ever.

**One scheduler for all resources was the plan, and does not fit.** A link is shared by many processes, so no queue in one of them orders it. So there are three small mechanisms that read the one class.

| resource | chosen | the other way, and why not |
|---|---|---|
| links | a connection and a window for each class. Those that yield aim at the empty link's round trip, and their α is their least share | one window with a weighted line: it orders only one process's bytes |
| threads, and so cores and disk | `LaneGate`: beside a solve, a class gets what is left, or its least share. It has threads of its own | a weighted queue in each lane: a solve's task of 1 ms would wait for a decoding of 100. Niced threads: they also yield to every other program. Neither was built |
| memory in flight | a `Semaphore` with a reserve | a line sorted by class: a solve would still wait for a part of 16 MiB to end |

**Each change by itself.** Eight workers in four sites, 50 Mbit/s, two uploads of 200 MB, and load cases of six columns on n = 4,200, one after another. A load case takes 1.7 to 2.1 s alone.
One run each, on four cores of a machine whose load was about 90, which also runs the emulated links. So only the first step stands clear of the noise.

| | a load case: median, slowest | the first upload, at most |
|---|---|---|
| before | 21.8 (one) | 29 s |
| classes, with uploads marked | 3.7, 6.5 | 51 s |
| and second copies and repair | 3.6, 4.2 | 42 s |
| and a smaller α | 3.6, 6.0 | 44 s |

`bench/run beside-uploads --workers 8 --mbit 50 --n 5000`, once each, before and after all three:

| | calm | beside uploads: median, slowest | the first upload, at most |
|---|---|---|---|
| a load case | 1.9; 2.0 | 30.4 (one); 2.7, 3.2 | 34; 25 |
| a job of n = 400 | 1.3; 1.6 | 9.1 (one); 2.1, 4.1 | 18; 29 |
| from the answer to the acknowledgement | 4.3; 6.2 | 4.4 (one); 7.8, 9.3 | 32; 106, beside three such jobs in place of one |

Beside six uploads of 72 MB, whose dense solves also start meanwhile, the slowest load case took 27.8 s before, 9.9 with the classes, and 6.3 with all three. The floor is the calm time, and the aim of 1.5 times that is met in one of these three settings, by the median.

**The smaller α.** With the classes alone, round trips were still 100 ms on a link of 30: N windows that yield keep a queue of N·α/C. Now α grows with the root of a sender's rate, and is whole only in a queue as long as a solve's.
In the model of a link in `link_test.cpp`, the longest wait in ms:

| | 2 senders, 50 Mbit/s | 4 | 64, 2 Gbit/s |
|---|---|---|---|
| α fixed | 78 | 127 | 66 |
| whole at 100 MB/s | 47 | 43 | 34 |
| **whole at 400 MB/s** | 38 | 35 | 31 |
| that, with grants of 8 KiB and a stretch of 1.1 | 30 | 33 | 23 |

The last costs four times the system calls on slow links. The least shares stay 0.96 and 0.51 MB/s.

**Second copies.** The eight minutes were not reproduced: on the local cluster the old code acknowledged in 4.4 s beside uploads, and the new is slower there. The first guess was the wait for an idle worker, but needed copies never made that wait.
By reading, they could wait for copies that crawled in the background class: their own, which could not change class, and another job's, which held the receiver's eight places and the sender's one when memory was short.
Now the two kinds have places of their own, and a crawling copy is sent again 2 s after it comes to be needed. Those 2 s may be what the acknowledgement lost. The wait for an idle worker is gone too, since a busy cluster has none.
So a job's second copies now take up to the uploads' least share from its own solve. That cost has not been measured at full size.

**What the simulation found.** With second copies sent beside the solve, a job that was not acknowledged lost two workers for good, and still had every part. But those two held its manifest, which had only two copies ([1240](1240-the-solve-starts-on-one-copy.md)).
Its client had left, so its id came free. The manifest now gets its parity at the commit, as b does, beside the look for the parts. What that adds to a commit on 256 machines is not measured.

**What is left.**

- An acknowledgement's parity is in the solves' class, and is bulk. Beside that of two matrices of 200 MB and their dense solves, a load case took 17 s before and 21 after. It needs a class between solves and uploads.
- A client's own bytes keep 0.2 s of queue, so they delay solves if they cross a link between sites.
- Uploads also yield to other programs' standing queues, down to their least share.
- A repair scanner takes a block that has been on its way for 5 s for damaged, and one with a single copy so far for a last copy. That may be the solves' bulk that was seen beside the uploads, and why they took longer.
- Saved factors stay in the solves' class: they are its checkpoint, and a later load case needs them saved before the job ends. So `kManyWorkers` stays.
- Needless recoveries on an overloaded machine ([2904](2904-needless-recoveries-on-an-overloaded-machine.md)) were not looked at again.
