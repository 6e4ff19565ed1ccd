# Past runs from 16 to 1,000 workers, and past predictions

## What a cluster spends on itself

```sh needs=time
bench/run upkeep -n 3072 -d 48 --sizes 16 64 256 1000 --kill     # commit 1e1ba22
```

Processes on one 32-core virtual machine in four sites 25 to 40 ms apart, with security on. Other work kept it busy, less so for the 1,000, which
had a command of their own. **One run each.** Cells give the median and the largest over the processes, and percentages are of one core. Idle figures are taken for 15 s, from 45 s
after the start or the job. Connections include a few sockets that only listen, and memory leaves out shared libraries.

| workers | when | connections | worker, % | threads | MB | coordinator's loop, % | etcd, % | etcd writes/s |
|---|---|---|---|---|---|---|---|---|
| 16 | idle | 16 / 29 | 0.5 / 1.3 | 21 / 23 | 28 / 29 | 1.2 | 2.4 / 3.2 | 2.3 |
| | in a job | 66 / 66 | 6.1 / 9.5 | 21 / 23 | 37 / 41 | 7.9 | 3.5 / 5.8 | 7.4 |
| | after it | 16 / 27 | 0.6 / 1.8 | 21 / 23 | 37 / 44 | 1.8 | 2.6 / 3.9 | 2.7 |
| 64 | idle | 14 / 30 | 0.5 / 1.2 | 21 / 23 | 28 / 31 | 1.2 | 3.3 / 4.4 | 2.3 |
| | in a job | 161 / 174 | 3.9 / 9.0 | 21 / 23 | 38 / 42 | 8.6 | 4.4 / 7.2 | 10.5 |
| | after it | 14 / 29 | 0.5 / 1.6 | 21 / 23 | 38 / 42 | 1.6 | 3.1 / 4.4 | 2.7 |
| 256 | idle | 10 / 32 | 0.4 / 1.5 | 21 / 23 | 28 / 44 | 1.4 | 4.6 / 5.3 | 2.3 |
| | in a job | 240 / 548 | 2.1 / 7.5 | 21 / 23 | 37 / 75 | 7.3 | 5.1 / 6.3 | 12.0 |
| | after it | 10 / 25 | 0.4 / 1.4 | 21 / 23 | 37 / 75 | 1.4 | 4.3 / 5.1 | 2.5 |
| 1,000 | idle | 8 / 30 | 0.3 / 1.6 | 21 / 24 | 30 / 102 | 1.5 | 5.1 / 6.6 | 2.4 |
| | in a job | 113 / 2,042 | 1.1 / 13.7 | 21 / 24 | 37 / 299 | 13.9 | 6.6 / 9.6 | 17.4 |
| | after it | 8 / 31 | 0.3 / 2.3 | 21 / 24 | 37 / 299 | 2.3 | 6.5 / 7.9 | 2.3 |

A voter's supervisor, which carries its etcd's TLS, takes 2 to 4%. The jobs are short, so their rows are mostly starting, recovering and
ending; connections are counted as a job ends. **After the job on 1,000, the busiest worker was over the aim of 2% for an idle one.**

`--panel-width` puts a job on all workers, whatever the scheduler would choose. One of them was killed a quarter of the way
through, and numpy checked each answer.

| workers | ready after, s | tile holders at the end | solve, s | recoveries |
|---|---|---|---|---|
| 16 | 4.9 | 15 | 8.3 | 1 |
| 64 | 8.6 | 63 | 11.8 | 1 |
| 256 | 24.7 | 255 | 28.5 | 1 |
| 1,000 | 63.7 | 999 | 67.4 | 1 |

## A thousand workers on 256 machines

**1,000 separate machines have not been run:** we could get neither 752 nor 500. So each of 256 [one-core machines](1726-past-runs-on-64-machines.md) was listed three or four
times in the inventory, with `memory_mb` at 800 to 850, and the voters shared eight of the same cores. TLS and tokens were on. One run, at `9cce97a`:

```usage
bench/machines --folder DIR start PLAN
bench/machines --folder DIR run chosen dam 64000 --seed 32
bench/machines --folder DIR run forced dam 64000 --seed 31 -d 256     # and SIGKILL a worker after step 50
```

Every worker uploaded its own rows, and no command had to be repeated. Both answers were checked from regenerated rows. The script's estimate and timeline were left out.

| | measured | aim |
|---|---|---|
| all 1,000 workers live, after their start | 39 s | 120 s |
| forced onto all, and one killed: upload, solve | 49 s, 156 s, on 999 workers | verified, on 900 or more |
| the kill | 4.1 s of work lost; its old step passed after 8.3 s | |
| left to the scheduler: upload, solve | 46 s, 81.3 s, on 128 workers of 128 machines, with d = 768 | |
| the same job on 64 of these machines, [three times](1726-past-runs-on-64-machines.md#the-dense-methods-latest-runs-on-64-machines) | 57.4, 60.0, 64.6 s | |
| their ratio, to the median | **1.35: a miss** | 1.1 |

The scheduler leaves seven workers in eight unused, and still takes too many, with panels too wide. It was the cluster's first job, so the cost model had learnt nothing yet.
With d = 768 the 64 machines took 69.9 s, which accounts for half of the miss.
The present scheduler chooses 64 workers and d = 512, if each has 1 GB.

**The low-rank method misses too.** At `73a8e82`, in one run with `memory_mb` at 650 to 1,300, its solve took 34.8 s (7 loading, 9 factoring, 11 refining), about twice the 15 to 19 s on 64 of the same machines.
Factoring took as long as on 64; loading and refining wait for all 1,000. That answer passed the service's own check only. Afterwards the worker that we asked for x could not reach
a majority of the voters, and still could not when we ended the run a minute or two later. We do not know why, or whether other workers could.
The likely cause, that every worker wrote the job's record, is fixed, but that run has not been repeated.

Idle, as the median and the largest, over 15 s, of one worker on each machine. The sample can miss the coordinator and the repair scanners.

| workers | machines | when | connections | worker, % | threads | MB | etcd, % | etcd writes/s |
|---|---|---|---|---|---|---|---|---|
| 64 | 64 | before any job | 14 / 31 | 0.3 / 0.7 | 23 / 24 | 28 / 31 | 2.3 / 3.0 | 2.3 |
| 1,000 | 256 | before any job | 7 / 12 | 0.2 / 0.4 | 21 / 22 | 28 / 92 | 3.1 / 3.9 | 2.2 |
| 1,000 | 256 | 45 s after both, their factors kept | 9 / 18 | 0.6 / **2.2** | 21 / 24 | 165 / 543 | 3.0 / 3.4 | 2.5 |

The aims are 64 connections and 2% of a core. In the last row three workers of 255 were at 2.0 to 2.2%, with the killed worker still down.

## Limits

- A worker keeps its connections while it has a part in a job, and for 30 to 40 s more.
- Up to eight workers, the store's repair scanners, call every worker after a change of members, after an upload, and on a routine scan
  (every 80 minutes at 256 workers). So does a worker that tells the others of a job. For the next 40 s they have more than 64
  connections, though no job is running.
- A worker that uploads talks to all the others. When the figures above were taken, it talked to 255 at most.

## The dense method's scaling

The service's [cost model](../docs/sizing.md) is fitted to the healthy runs in [runs.csv](../bench/runs.csv), and comes within 14% of each dense one.

```sh needs=time
bench/run model bench/runs.csv --plot docs/scaling.png
```

![Strong and weak scaling](scaling.png)

Only the marks are measured. The three lowest dots at 64 machines, and the triangles ([1,000 workers on 256](1728-past-runs-from-16-to-1000-workers.md#a-thousand-workers-on-256-machines)), are from a
quicker set of machines, at `9cce97a`. They are left out of the fit, which would otherwise be more hopeful, and up to 61% off. The arithmetic limit takes the 138 Gflop/s that the workers measured in FP32, and half of it in FP64.

## The sweep day

`bench/run predict DIR/day16.json --measured-gbit 10 --disk-gb 24.4 64` plays ten days from [the quarter's record](../docs/results.md), whose `length_s` we set to 900 for the true pace.
**None of them meets the aim of 15 minutes.** These are minutes, for users who each send from one site:

| Gbit/s for each pair of sites | 24 GB a disk: median job | the median day's slowest | 64 GB: median job | slowest |
|---|---|---|---|---|
| 10 | 212 | 395 | 5 | 25 |
| 2.2 | 310 | 560 | 93 | 222 |
| 1 | 633 | 1,205 | 305 | 860 |

They are rough: the fit rests on four matrices, and gives the six measured jobs 0.6 to 2.1 times their time. It assumes that:


- Jobs share the cluster's intake, its cores and each link evenly. The first two rates are fitted to the record, for each byte of A, so they include its faults. No job is quicker than its quickest.
- The first copy goes evenly from the sender's site to all four. The record's other bytes between sites go evenly over all links, which carry 85% of their cap.
- A change or a load case takes as long to solve as its matrix did, and never finds it evicted.
- Users take turns for 256 disks with `--disk-gb` free, less 4.5 TB that are reserved in case jobs go dense. A matrix takes 2.25 times its size until it is acknowledged, and a pinned one 4.1 times for an hour.
