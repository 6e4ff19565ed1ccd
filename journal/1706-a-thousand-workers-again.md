# A thousand workers again

**Replaced in part:** [3790](3790-a-team-of-pairs.md) chooses the workers that hold a large matrix.

**The cluster.** The 256 one-core machines of [1705](1705-what-had-never-been-run.md). The eight with voters had one worker each, and the others four, with `memory_mb` at 900.
That is a handicap against 64 workers with a core each, and it says nothing of a network of 1,000 machines. A thousand machines would have cost as much as all our other runs.

## From one host

`dam` of 64,000, healthy, in seconds, one run each. All three answers passed the check without the service. **The aim, no slower than on 64, is missed.**

| workers | commit | ready after | in the job | solve | roll call | ordering | compressing | rounds and root | refining | of that, triangular solves |
|---|---|---|---|---|---|---|---|---|---|---|
| 64 | `4918b189` | 8 | 64 | **18.5** | 0.3 | 1.6 | 5.9 | 4.0 | 6.6 | 4.4 |
| 1,000 | `4918b189` | 80 | 992 | **97**, of which 29 on a lost epoch | 5.3 | 7.8 | 9.0 | 8.3 | 36 | 26 |
| 1,000 | `e67e1e34` | 210 | 189 | **56** | 4.8 | 7.7 | 5.6 | 5.5 | 31 | 26 |

We do not know why the second start was so slow. The hosts took more of the voters' cores by then.

**Fewer homes.** A matrix that is sent whole now lies on as many workers as get 512 MiB each, and on 64 at least. Each job draws its own, so disks fill evenly. That is the main difference between the two runs, but not the only one.

| other ways | why not |
|---|---|
| narrow every upload | Machines that make their own rows, and ranks that send pieces, gain from all workers |
| always the same 64 | A sweep would fill their disks, and the ledger counts on even ones |

**Saving.** In the first run's trace, saving one group's factors took 8.2 s, and a triangular solve beside it 7.9. A saver's parity goes to every worker, so it first makes a thousand handshakes.
Past 320 workers, saving now begins a twentieth of `max_lost_work_s` later, and a short job ends first. Its factors are then only in memory, twice.

The roll call still calls all workers, and the commit and the ending do too.

## A thousand senders: an outage

At `4918b189`, `bench/machines run` asked for an estimate, and then every worker's host opened the same upload at once. **Workers had no quorum for over two minutes,** and we stopped the run.
About 27,000 requests to open the upload failed, and 670 succeeded.

| what we saw | change |
|---|---|
| During the estimate, slow machines failed thousands of handshakes, and 63 workers were marked down. By reading, its calibration has 256 workers each store blocks on all the others | At most 65,536 pairs: 66 store, among a thousand |
| All senders race to make the job, whose record lists 992 homes, and then to be granted room. One voter answered 550 requests and sent 13 MB a second, with its core full | Beyond 256 senders, they open the upload at random within 20 ms for each |
| Workers beside voters called all the others, on the voters' cores. They were among the repair scanners, being first by name | Other workers scan |

The three causes are read from logs and code, and we did not separate them.
**Neither these changes nor the later saving have been run on a thousand workers.**
