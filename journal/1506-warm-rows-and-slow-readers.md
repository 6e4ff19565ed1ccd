# Warm rows, scales in slices, and slow readers

**Problem.** On 256 machines, ordering took 6 to 8 s, and 19 after an upload from one host. Compressing took 11 to 14 s, while the median machine idled for over half of it.
The runs named here are in [1505](1505-the-main-job-again-on-separate-machines.md). Each figure is one run.

| seen | change | its own gain |
|---|---|---|
| After a long upload, each worker read 1.3 GB from disk during the ordering. These machines drop pages that idle for some seconds. Linux also keeps an older matrix, which has been read, against a new one, which has only been written | `node/ingest/warmer` touches the arriving rows every 6 s, reads back what is missing, and touches 256 MB of buffers | Together with sparing slow readers, on 64 machines: ordering 4.25 s without and 2.31 with; 720 MB read during it, and none. The run without was the nodes' fourth matrix, and the other their first. A second matrix on 256 machines read back 1.4 GB during its upload, and almost nothing later |
| The scales went up a tree of two levels, with 40 MB into each node: 2.25 s on 256 machines. Any pause on the way down or up added to that | Up to 2√W workers each add up one slice of the columns, and each has a double | 0.4 s on 64 machines. We have no such figure for the tree on 64. Without open connections it took 6.4 s on 256, since the handshakes come here and not in compressing |
| A few machines take twice as long for everything, and each both read for all and compressed a strip | Those that search their rows at under 0.7 of the median pace only read for the rest of the epoch | **Not shown.** Compressing took 8.9 s without and 8.3 with, and the warm rows are in that too. The tail is then another machine, which became slow seconds later |
| A strip turned to second copies after 0.2 s of silence, or at three times the mean of the first, quickest answers. Those come from disk, 16 MB for one row, and make more readers late | A reader first gets as long as its share takes at 800 MB/s, up to 2.5 s | With pauses and all second copies present, compressing on 64 machines read nothing from disk. We suppose that this, and cold rows, were the 61 s of [1362](1362-the-new-solve-on-256-machines.md)'s run 13, which we did not repeat |
| Nine in ten machines idled for the last 6 s of compressing | Twins begin 5% and 0.7 s after seven in eight are done, where it was 30% and 1 s | not timed alone |
| Machines that lost over half of their core to their hosts still took second copies | Stolen time counts as busy | not timed alone |

**Tried and dropped.**

- **Letting the patches wait** for the second level's tasks, on their hosts. Filling them lengthens that level's second round from 0.4 s to 1.7. With the wait, that round was no shorter, and the filling fell on the root's first step.
- **Wider tiles** for smaller jobs. At n = 28,000 on eight local workers, a width of 1,024 took 54 CPU-seconds and one of 720 took 48, once each on a loaded machine.

**Considered, and not built.**

- **Finding neighbours as parts arrive.** It needs the columns' scales, which no worker knows until the last part. Candidates by unscaled size would miss whenever columns have unlike units. With warm rows the search takes 0.5 s.
- **Keeping the rows mapped** between passes. With small pages, mapping and unmapping was about a sixth of a local solve's profile. But all of A would then show in each worker's resident size.

**Why 16 local workers gain little.** The profile of a solve is flat. The largest items are products of a sketch with one vector, the checksum, mapping pages, and gathering a row's entries, at under a tenth each.
