# Past runs at the full size

256 [one-core machines](1726-past-runs-on-64-machines.md) with 4 GiB each, in four sites 25 to 40 ms apart, with the default settings and [TCP tuned](../docs/deploy.md).
Eight of them also ran the voters, and their workers got no rows. One more host, with eight cores, was the client. After each job, every machine generated its share of the rows again
to measure the residual without the service, and **every answer passed**. **Each figure is one run**, in seconds. The machines' speed changes by up to a third from run to run. At `4c580100` and `b3c5750f` they were AMD EPYC of family 26.

```sh needs=machines
bench/machines --folder PLAN plan inventory.toml     # once; then copy PLAN to every machine
bench/machines --folder DIR --sender HOST start PLAN
bench/machines --folder DIR --sender HOST tcp
bench/machines --folder DIR --sender HOST day --burst 250000 --seed 10 --sent-from one-host
bench/machines --folder DIR --sender HOST day --burst 250000 --seed 11 --sent-from everywhere --calm
bench/machines --folder DIR --sender HOST loads more dam 250000 --seed 11 --matrix-of day11-1 --count 100     # or a patch: --count 1 --rows 100
bench/machines --folder DIR --sender HOST model m dam 1000000 --pause-all --crash-after-s 60
```

With *faults*, which `--calm` leaves out, every worker stops for 2 s in every 30, and one is killed during the solve. The *solve* runs from leaving the queue to the answer.
The other times count from the client's start. The journal has [the latest runs](../journal/1564-the-full-size-again.md), and [each phase's limit and the other settings](../journal/1362-the-new-solve-on-256-machines.md).

## Sent from one host

`dam` of 250,000 unknowns, 500 GB, at `4c0fafcc`, with faults and no cap on the links. One machine also vanished for good during the upload, which we had not planned.

| plain TCP would need | last byte | answer | acknowledgement | solve | answer over plain TCP | last byte to answer |
|---|---|---|---|---|---|---|
| 752 | 699 | **831** | 836 | 102 | **1.11**; the aim is 1.15 | **132**; the aim of 40 is **missed** |

The host's tunnel was the limit. Plain TCP to all the workers carried 665 MB/s in a test of 20 s, and the upload 715, so the answer took 1.19 times the upload's own time.

## The low-rank method

Every machine sends its own rows, and the links have no cap, unless a row says otherwise.

| | commit | last byte | answer | acknowledgement | solve | loading | factoring | refining | aims, **all missed** |
|---|---|---|---|---|---|---|---|---|---|
| `dam` 250,000, healthy | `4c580100` | 31 | 71 | 102 | **36** | 11 | 11 | 14 | a solve of 25 |
| with faults, on slower machines | `0404f30a` | 64 | 153 | 195 | **82** | 31 | 18 | 30 | a solve of 35, an answer in 60 |
| with faults, from one site over 10 Gbit/s | `89569a19` | 152 | **325** | 368 | 167 | 84 | 22 | 45 | an answer in 150 |
| `valley-top` 105,000, complex, healthy | `4c580100` | 20 | 103 | 112 | **80** | 10 | 47 | 22 | a solve of 25 |

- **Most steps wait for the slowest machine.** The median one idles for two thirds of `dam`'s solve. With one copy of each row, nobody can stand in for a slow or paused worker.
- **Short waves leave a large root:** 34,746 of `valley-top`'s unknowns, whose tournament LU took 41 s. Of `dam` the skeleton rounds left 9,022.
- From one site, compressing took 61 s after the crash, for a reason that we have not found.

| on that healthy `dam` | its input is in | solve | the client has x | aims, **all missed** | the largest costs |
|---|---|---|---|---|---|
| one load case | 2.7 | 12 | **17** | 5 | three passes, 4; 13 steps, 6 |
| a hundred | 5.5 | 77 | **89** | 20 | three passes, 42; storing x, 12 |
| a patch of 100 rows | 5.8 | **36** | 43 | a solve of 10 | finding the scales, from disk, 16 |
| of 2% of the rows and columns | 37 | **53** | 92 | a solve of 30 | it is factored again; ordering, from disk, 16 |

The first patch was acknowledged only after 196 s, since the matrix needed its parity. We did not run five hundred load cases, or links of 1 Gbit/s.

## Models

[Example models](../docs/models.md) at `b3c5750f`, with faults, over 10 Gbit/s.

| | the client has x | aim |
|---|---|---|
| `dam` 250,000 | **70** | 30; **missed** |
| `dam` 1,000,000 | **255** | 300; met |
| `elastodynamics` 105,000, eight frequencies up to 25 Hz | **183** | a hundred in 1,200; at this pace they would need about 2,100 |

## The dense method

With `bench/machines --folder DIR run ID dam N --method dense`, on other machines of the same kind. Every machine sent its own rows.

| n | faults | solve, minutes | aim | first byte to answer | aim | componentwise error, from the rows | commit |
|---|---|---|---|---|---|---|---|
| 200,000 | none | **failed in the upload** | 10 | | 20 | | `3dbdbb0` |
| 200,000 | none | 9.2 | 10 | 13.1 | 20 | 4.8e-16 | `3dbdbb0` with `7db669f` |
| 250,000 | all pausing from the first byte; one machine destroyed half-way | **23.2, missed** | 17 | 27.6 | 30 | 4.6e-16 | `97eaab2` |
| 250,000 | the same | **21.6, missed** | 17 | 26.9 | 30 | 4.5e-16 | `706b0e8` |
| 150,000, FP64 | one site cut off for good, half-way | stopped by us before the answer, at 18.5 | | | | not checked | `97eaab2` |
| 150,000, FP64 | the same | 15.9 | | 17.4 | | 4.0e-16 | `706b0e8` |

Only the runs at `706b0e8` had [security](../docs/security.md), and they shared their network with 64 busy machines.

- The first run overloaded itself, and seven workers died; [journal 0191](../journal/0191-the-first-upload-to-256.md) has the causes and the changes.
- In the runs of 250,000, each worker stopped for 2 s in every 30, at its own phase. In the first, the coordinator also gave up a worker that was alive, which cost
  two minutes. In the second, a machine was destroyed at 56% of the arithmetic. A polling client saw the job pass its old step 34 s later, but it then stayed at the next
  step until the replay had ended, about two minutes after the fault.
- In the runs of 150,000, a site was cut off with 48% of the arithmetic done, and 588 tiles were replayed on 192 workers. A polling client saw the job pass its old step
  after 6.5 minutes in the first, and after **2.8 minutes** in the second, where the multipliers [flow down chains](../journal/0301-the-slow-replay.md). The aim is 10.

FP64 at n = 250,000 was not run. [The same load on 64 machines](1726-past-runs-on-64-machines.md#the-load-of-the-full-size-on-every-worker-64-machines-n--125000) fits, with
4.02 of 4.18 GB in use on the fullest machine.

## Where the dense method's time goes

![The phases of each run, and what the average core did](full-size.png)

| seconds | 200,000, healthy | 250,000 with faults, first | second | 150,000, FP64, site cut |
|---|---|---|---|---|
| upload, with generating the rows | 234 | 262 | 322 | 90 |
| **solve** | **554** | **1,392** | **1,293** | **956** |
| loading, also after faults and tile moves | 40 | 87 | 59 | 34 |
| factoring | 476 | 1,128 | 1,087 | 895 |
| of that, the last tenth of the arithmetic | 138, for 89 steps | 341, for 113 steps | 329, for 113 steps | |
| refining, estimating the condition and verifying | 26 | 129 | 126 | 23 |
| between epochs | 12 | 48 | 21 | 4 |
| **arithmetic limit**, on all 256 | **151** | **294** | **294** | **127** |
| the average core: our code | 156 | 303 | 326 | 225 |
| our system calls and page faults | 28 | 49 | 46 | 44 |
| the network's tunnel, interrupts and etcd | 134 | 270 | 209 | 227 |
| taken by the host | 50 | 88 | 73 | 77 |
| idle, pauses included | 189 | 697 | 653 | 389 |
| peak memory of a worker, and of a machine, GB | 1.85, 2.57 | 2.75, 3.38 | 2.67, 3.20 | 1.90, 2.46 |
| peak disk of a machine, GB | 5.5 | 9.2 | 8.9 | 4.5 |
| between sites in upload and solve, × matrix | 2.59, 0.94 | 2.59, 0.92 | 2.59, 0.89 | 2.58, 2.08 |

The limit is ⅔n³ operations at 138 Gflop/s a worker in FP32, and half that in FP64. That is the mean of what the first run's workers measured as they started, which ranged from 88 to 205.
All had d = 1,024 and 16 row groups. The figures are in [runs.csv](../bench/runs.csv), and `bench/plot_runs.py` draws them.

- **Moving the bytes costs as much as the arithmetic, or more.** The tunnel, the system calls and the host's share add up to 1.0 to 1.5 times our own code. A real network card
  would take less, but we have not measured one.
- **The last steps wait:** each took 1.6 s when healthy, and 2.9 s with pauses.

**The 250,000 misses its aim by 4.6 minutes.** Reckoned from the healthy run's times for each step and each byte, the pauses cost about 4 minutes in the last tenth and
in the refinement, and the destroyed machine cost 2. [Journal 0192](../journal/0192-the-second-250000.md) has what we tried against both.
