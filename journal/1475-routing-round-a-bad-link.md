# Routing round a bad link, a slow disk and a flapping site

**The problem.** A link was either working or broken, and was tested only after an epoch had failed. `bench/run bad-links` strikes the link between the sites of etcd's leader and of the coordinator.
All figures are seconds from the client's start, on 16 workers in four sites: `dam` of 8,000 by the low-rank method, `random` of 4,000 by the dense one, and `random` of 100. They ran in that order, twice, and the first began with the fault. numpy checked every answer.

One run each, on a shared machine:

| | before (`8b63768c`): low-rank | dense | tiny | after: low-rank | dense | tiny |
|---|---|---|---|---|---|---|
| healthy | 4.6, 4.0 | 5.5, 4.9 | 2.8, 3.0 | 4.9, 4.8 | 5.5, 5.4 | 2.9, 2.7 |
| dead link | 20.3, 10.3 | 13.1, 105.9 | 6.8, 10.4 | **8.6**, 5.5 | 7.2, 6.2 | 3.0, 3.0 |
| 20 Mbit/s | 35.7, 38.8 | 30.2, 32.2 | 2.8, 3.0 | **7.9**, 5.9 | 7.7, 6.2 | 3.1, 3.0 |
| losing 20% | 22.0, 19.8 | 20.4, 45.2 | 14.0, 12.1 | **7.9**, 4.8 | 6.9, 6.4 | 3.0, 3.0 |
| a disk at 5 MB/s, with no cache | 72.5, 70.5 | 11.0, 12.3 | 3.2, 3.3 | 5.8, 4.9 | 5.7, 5.0 | 2.8, 2.6 |
| a site away 5 s in 10 | 18.3, 23.1 | 29.3, 13.3 | 10.3, 11.2 | **20.8**, 5.6 | 6.0, 5.5 | 3.0, 3.0 |

The bold figures miss the aim of 1.5 times. That job pays for the finding: 1 to 2 s for a dead or lossy link, then etcd's handover, then new connections. A flapping site is known only after its second cut, so the first two cost what a cut does.

On a quiet machine of 32 cores at `0f98013c`, three runs, **all six clusters at once**, as the range of all jobs:

| | low-rank | dense | tiny |
|---|---|---|---|
| healthy, before these changes | 4.0 to 9.3 | 4.7 to 5.7 | 2.3 to 2.9 |
| healthy | 4.4 to 7.9 | 5.5 to 7.0 | 2.1 to 2.9 |
| dead link | 6.5 to 8.1 | 6.2 to 6.5 | 2.8 to 3.2 |
| 20 Mbit/s | 7.0 to 8.5 | 5.9 to 7.0 | 2.7 to 3.4 |
| losing 20% | 7.0 to 8.3 | 6.5 to 7.1 | 3.1 to 3.4 |
| slow disk | 5.6 to 7.8 | 5.5 to 6.1 | 2.8 to 3.1 |
| flapping for 18 s already | 5.8 to 6.4 | 5.9 to 6.6 | 2.6 to 3.4 |

Before, no cluster with a fault ended its jobs within the 54 s allowed. Running them together was a mistake: their low-rank jobs compete for the cores, and the healthy one took 4.4 to 5.2 s in two runs and 7.4 to 7.9 in the third.
Against the former, the links' low-rank jobs took 1.6 times. The healthy dense job was a tenth slower than before, beside five clusters that now worked instead of stalling; the first table shows less, and we have no cleaner figure.

## Where to cure it

| option | |
|---|---|
| leave a site out | Costs a quarter of the workers, and every algorithm must know. Not built. |
| tunnel TCP through a third site | Would serve etcd too. But what is under way when a link fails is lost, which ends the epoch, and the simulation could not see it. Not built. |
| **relay packets** (`net/paths/router`) | Packets between sites are numbered, and kept until a receipt, which mostly rides on a reply. When the way changes they are sent again, and the receiver drops repeats. No job with a bad link in the first table had a recovery. |

etcd needs no relay. Raft is a star, so it is enough to move the leader to a site whose links are all good.

## How to know

Round trips of our own messages cannot tell a busy process from a bad link. The kernel's counts can, since the peer's kernel acknowledges. One worker a site adds up the reports of the others, because each of 64 senders sees only its own share.
A link is *full* if its bytes in flight, over its rate, exceed two round trips, and probes to two different machines both wait in a queue. It is *slow* only if a way round has been seen to carry four times as much, so a cluster whose links are all slow changes nothing.
A disk is compared only with others measured within 5 s, since disks that share a host stall together.

Wrong guesses:

- Forgetting losses whenever a link looked dead. A link that loses 20% looks dead for a moment every few seconds, and was then called good. Now only the losses of an outage itself are left out, which makes 20% read as 11 to 19.
- Counting only writes in a disk's trial. A disk of 5 MB/s that was busy reading showed 0.3.
- That a trial alone tells a slow disk from a busy machine. On 256 machines with pauses and sound hardware, no link was ever called bad, but disks were called slow 18 times, for 0.2 to 6 s. A trial during which the worker's own timers are late for a fifth of the time is now void. That has been checked only in the simulation.
- One threshold both ways. On an overloaded machine the other disks slowed too, and the slow one was twice called good. It now stays slow until it has half their speed.
- A lookout's older row could overwrite its newer one. They are numbered now.

Recovery was noticed after 0.3 s (dead), 1.8 (slow), 3.5 (disk) and 12 (lossy, before its memory was shortened). 400 seeds of `*OnBadLinks` kept every promise, and so did a storm of two minutes with these faults and restarts: 17 faults, 852 requests.

## Not covered

A link that is slow but carries over 40 MB/s; a bad path between two machines only; a voter's slow disk; a job that is already reading from a disk when it turns slow. No bad link has been tried on separate machines.
