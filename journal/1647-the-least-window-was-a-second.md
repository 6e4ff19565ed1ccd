# The least window was a second of a slow link

**Problem.** On links of 2 Mbit/s an upload cost the quorum. [1533](1533-overrun-links-were-called-dead.md) blamed the lookouts, which call a silent link dead.

**Cause.** They were right: nothing got through. [The window](1070-bulk-traffic-cost-the-quorum.md) began at 512 KiB and never fell under 256, which is one to two seconds of such a link. Its router holds a quarter of a second, and dropped the rest, with the voters' packets.
TCP then waited for seconds, and two thirds of the bytes on the links were sent in vain. The tests of the window had queues of 30 s or without limit, and no link under 10 Mbit/s.

**Fix.** A window begins at 32 KiB. A second rule bounds it, whose α is what the link has been seen to carry in 25 ms. From 10 MB/s on that rule has no effect.

`submit` of n = 1,000 on four workers, while `status` is asked again and again, on a busy machine:

| | runs | exit 3 | the slowest `status`, s | the upload, s | MB on the links | links called dead |
|---|---|---|---|---|---|---|
| 4918b189 | 5 | 6 of 50 | 5.5 to 8.2 | 18 to 28 | 28 to 45 | 9 |
| with that fix | 6 | 0 of 51 | 1.1 to 2.0 | 6 to 12 | 11 to 18 | 0 |
| and the two below | 3 | 0 of 17 | 1.6 to 2.1 | 6 to 8 | 12 to 16 | 0 |

**Sixteen workers had two more causes.** Their fragments are under 64 KiB, so they travelled as urgent packets, past every window. Those of over 4 KiB now take turns too, until their link has proven fast.
And a router that drops packets keeps the delay near the target, so four senders never shrank enough. One that is slower than 500 kB/s now halves its window at a loss. Over the first 30 to 49 s of that upload:

| | runs | exit 3 | the slowest `status`, s | warnings in the workers' logs |
|---|---|---|---|---|
| 4918b189 | 1 | 16 of 18 | 7.9 | 25 |
| the first fix | 1 | 0 of 7 | 26 | 40 |
| and urgent packets in turns | 2 | 11 of 21 | 13, 27 | 61, 32 |
| and halving | 1 | 0 of 18 | 3.7 | 2 |

Halving was not tried without the turns. Such links are still called lossy at times. We did not try more than 16 workers on them, nor one link that slow among fast ones, which may no longer hold enough bytes to be called full.
On fast links, with no loss and with 5%, two submissions each took 1.3 to 2.5 s before and 1.4 to 2.9 after.

**What failed,** in the unit test with ten latecomers on 1 Gbit/s, where a fair share is 10%. A fixed α of 2 KiB left the least share at 2.5%, the root of the rate alone at 3.1%, and 8 ms of the rate at 3.3%. α is what evens the shares out, so it must stay large on a fast link.

**Cost.** A process's first burst to a site takes longer to open its window. On an imaginary link of 10 Gbit/s and 300 ms, the test now waits 23 round trips where it waited 15.

The test of Ctrl-C has its links of 2 Mbit/s back, as it was written. A new one asks for the list of jobs throughout such an upload.
