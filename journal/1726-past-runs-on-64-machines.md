# Past runs on 64 machines

One-core virtual machines (AMD EPYC, 4 GiB) in four sites, 25 to 40 ms apart, with the voters on workers' machines. Their traffic goes
through tunnels that use the same core: a gigabyte in and a gigabyte out cost 3 to 9 CPU-seconds, and a machine moves 70 to 230 MB/s each way.
Their speeds differ by up to a factor of two, and change from minute to minute. Every machine generated and uploaded its own rows,
and checked its rows of the residual by generating them again. Every answer passed. [runs.csv](../bench/runs.csv) has the figures of each run,
and [full-size.md](1727-past-runs-at-the-full-size.md) the runs on 256 machines.

On every machine, after [deploying the bundle](../docs/deploy.md):

```usage
bench/machines --folder PLAN plan inventory.toml     # once; then copy PLAN to every machine
bench/machines --folder DIR start PLAN
bench/machines --folder DIR run ID dam 64000 [--seed S] [--method dense] [--pause-all] [--pause-at-random] [--slow-site SITE]
```

One machine prints the report, and leaves a record and a timeline in `DIR`. `bench/plot_runs.py` adds a record to the table.

## The low-rank method on 64 machines

With TLS, tokens and the defaults, in seconds. **Each figure is one run.** At `75a26cb`, on four sets of 64 machines that shared a network:

| n = 64,000 | solve | loading | factoring | refining | between sites, × matrix | aim for the solve |
|---|---|---|---|---|---|---|
| `dam` | **18.4, 14.9, 18.9** | 3.5, 3.1, 4.9 | 9.0, 8.0, 9.4 | 5.2, 3.4, 4.0 | 0.14 | 26 |
| `bridge` | **22.6, 20.5** | 5.1, 3.9 | 11.9, 12.2 | 5.1, 4.0 | 0.19 | 26 |
| `dam`, every worker pausing 2 s in 30 | 39.1, 42.4, 45.7, 38.3 | 11 to 15 | 12 to 16 | 8 to 13 | 0.15 | 20 more than healthy; **missed**, by 1 to 8 |
| the same with single holders | 47.0, 51.1 | 11 to 12 | 25 | 8 to 11 | 0.12 | |
| `dam`, the coordinator's site cut off as the job starts | 33.3 | 7.0 | 9.7 | 3.6 | 0.13 | 60 more |

The pausing runs had other sets of machines than the healthy ones. At `089c06b`, before sketches, one after another on one set:

| n = 64,000 | first byte to start | solve | loading | factoring | refining | aim for the solve |
|---|---|---|---|---|---|---|
| `dam`, two runs | 22.9, 20.8 | **21.4, 20.7** | 7.5, 6.1 | 8.9, 9.3 | 4.4, 4.7 | 26 |
| `bridge` | 22.0 | 26.3 | 6.7 | 14.4 | 4.5 | 26 |
| `dam`, every worker pausing 2 s in 30 | 30.3 | 40.2 | 11.8 | 12.4 | 14.4 | 20 more than healthy |
| pauses of 0.2 to 3.2 s, at random | 24.0 | 42.2 | 15.0 | 12.2 | 11.3 | the same; missed by 1 |
| one site at half speed | 20.9 | 22.3 | 7.3 | 9.8 | 4.6 | the same |
| a worker crashes while compressing | 23.7 | 24.8 | 8.2 | 9.2 | 6.1 | 15 more |
| the coordinator crashes after factoring | 21.4 | 24.6 | 7.0 | 10.0 | 6.1 | 15 more |
| `dam`, `--method dense` | 46.2 | 91.5 | 9.4 | 72.2 | 8.6 | |
| the same, all pausing | 62.4 | 201.3 | 14.8 | 129.0 | 52.6 | 1.8 times healthy; **missed**, at 2.2 |
| `dam`, n = 125,000, tiles of 1,024 | 65.5 | 60.4 | 23.7 | 22.6 | 13.2 | |

In those, every low-rank job took 6 passes, and its solve sent 0.26 to 0.33 matrices between sites. HPL was not run on these machines. Its best on others like them is 311 s, which is 15 times our `dam` and
12 times our `bridge`; it does the full dense arithmetic, and we do not.

With its layout for pauses, on another 64 machines and in one run each, the dense method took 83.2 s when healthy, beside 82.3 s for `5eb8ff6`.
With all pausing it took 151.6 s, or **1.82 times as long, which just misses the 1.8**.

## Bursts, slow links and a lone client on 64 machines

`dam`, by `bench/machines day --burst N... [--sent-from ...]` and `send`, on one cluster. All but the calm runs have every worker pausing, and a crash for each job.
**Each figure is one run,** in seconds from the first byte, at `722915d`. A star marks those with later changes to uploads.

| n, in thousands | sent from | links | until queued | until answered |
|---|---|---|---|---|
| 75, 85, 95, 105, 115, 125: a full-size burst's load | every machine | | 146, 72, 102, 221, 339, 423 | 259, 145, 268, 341, 465, **509** |
| 40, 48, 56 \* | every machine | | 31, 38, 39 | 73, 87, **96** |
| the same with parity first, `defer_parity_s = 0` \* | every machine | | 59, 67, 71 | 92, 118, **118** |
| 64, calm | one site | 1 Gbit/s | 106 | 131 |
| 40, 48, 56 | a site each | 1 Gbit/s | 102, 126, 129 | 136, 196, **196** |
| the same \* | a site each | 1 Gbit/s | 90, 108, 131 | 157, 166, **186** |
| 40, calm | a file on one 8-core client | | 29 | 41 |
| the same \* | | | **14** | 25 |

- The six took 8.3 GB of a disk at most, and left 1.6 GiB of memory on the fullest machine. The last three waited for their claims to disk space.
- One copy must leave the sender's site, which takes the 64,000 at least 87 s on its three links. The busiest link of the burst needs 88 s.
- The lone client sent 917 MB/s, where plain TCP from it gave 859 with 16 streams and 986 with 64.

## The dense method's latest runs on 64 machines

`dam`, n = 64,000, at `9cce97a`, with TLS, tokens and the defaults. One after another, on a fresh cluster:

| seed | upload, s | solve, s | first byte to answer, s | tiles moved | WAN in the solve, × matrix |
|---|---|---|---|---|---|
| 41 | 32.3 | 60.0 | 92.5 | 24 | 0.92 |
| 42 | 30.6 | 57.4 | 88.4 | 0 | 0.91 |
| 43 | 32.5 | 64.6 | 97.7 | 26 | 0.94 |

**These machines were quicker than those below, so the times do not show a gain, and HPL was not run on them.** Beside the 100.6 s of `24f8842`, the tunnels took 15 s of the
average core instead of 29, and our code 16 instead of 27. Some of the latter may be the faster cipher of `0904932`; nothing else was made faster in between.

## Beside HPL: 64 machines, n = 64,000

All on the same machines within 75 minutes, in this order. Ours is `seconds.solve`, with the defaults and a fresh matrix.
HPL does the full dense arithmetic. So does `--method dense`; [the low-rank method](../docs/design.md#the-low-rank-method), which `dam` now gets by default, does not. The runs in this section were dense.

| | HPL | `random`, FP64 | `dam`, default precision |
|---|---|---|---|
| HPL on an 8 × 8 grid | 541 | | |
| `01b507e`: the old engine, with OpenBLAS and oneDNN | | 202.4 | 93.5 |
| HPL on 8 × 8, with CUBIC in place of BBR | 586 | | |
| HPL on 4 × 16 | **418** | | |
| `e634c7b` | | 180.9 | 94.4, 110.5 |
| `2c057a6` | | **166.9** | **100.7, 106.3** |
| times the speed of HPL's best run, at `2c057a6` | | 2.5 | 4.2, 3.9 |
| the same for our worst run of the new engine | | 2.3 | 3.8 |
| the aim | | 2.5 | 5 |
| arithmetic limit, with OpenBLAS | 59 | 59 | |
| arithmetic limit, with our kernels | | 39 | 20 |

**FP64 only just reaches its aim, in one run of two, and `dam` misses it by a fifth.** The comparison is weaker than it should be:

- HPL had block size 256, each panel inside one site, broadcast 1 and depth 1, but each setting ran once, and narrower grids were not tried.
  On another set of such machines, 8 × 8 had taken 331 s. Against that, we would be 2.0 and 3.2 times as fast.
- HPL uses OpenBLAS's AVX2 kernel, which these machines select (46 Gflop/s on average). We now use our own AVX-512 kernels.
  Their limit takes the 138 Gflop/s in FP32 that such workers measure on average as they start, and half of that in FP64.
- We have two runs of FP64 and four of `dam` with the new engine, not three of each at one commit. The baseline and ScaLAPACK were not run.
- **The new engine did not make `dam` faster here.** Of the average core's 101 s, our code took 22, our system calls 5, the tunnel and
  interrupts 29, and the host 9; it was idle for 37. In FP64, the 167 s were 46, 9, 53, 18 and 42. So the bytes cost more than the arithmetic, and
  the machines that pay most for them set the pace.

These runs were without TLS. With it, on another set of machines, `dam` took 100.6 s at `24f8842`, after an upload of 56.9 s. The slowest healthy dense `dam` on any set took 116.0 s, at `3dbdbb0`.

## The load of the full size on every worker: 64 machines, n = 125,000

`dam` at this order is 1.95 GB a worker, as n = 250,000 is on 256. One run each. Times are in seconds, and peaks in GB on the fullest machine.

| precision | faults | upload | load | factor | refine | solve | worker's memory | machine's | disk | commit |
|---|---|---|---|---|---|---|---|---|---|---|
| FP32 | none | 173 | 43 | 386 | 28 | 462 | 3.01 | 3.43 | 8.4 | `e634c7b` |
| FP32 | all pausing; one worker crashed at step 4 | 252 | 59 | 540 | 66 | 690 | 3.03 | 3.48 | 9.6 | `37ad393` |
| FP64 | none | 174 | 60 | 729 | 18 | 812 | 3.73 | **4.16** | 8.3 | `e634c7b` |
| FP64 | none | 188 | 42 | 763 | 19 | 824 | 3.49 | **4.02** | 6.4 | `24f8842` |

- **FP64 fits, with little to spare:** the machines have 4.18 GB. No worker was killed. The last row is on other machines, with TLS.
- The crash was not planned: that machine had been left with an older build, which stopped at a message that it did not know. The job passed its old
  step 23 s later. This run also stood almost still for 45 s while files were being copied to all the machines.
- Two earlier runs with pauses were stopped: one whose upload did not end, and one on the old engine, at 23%.

## A site lost at full load

`dam`, n = 125,000, FP64, on 64 machines at `c3b8846`: 1.95 GB a worker, as n = 250,000 would be on 256.

| | |
|---|---|
| generating and uploading 125 GB | 116 s |
| loading | 26 s |
| healthy rate, over the first third of the arithmetic | 30 Gflop/s a worker |
| one site cut off for good | at step 35 of 245, 250 s into the solve |
| the job passed its old step | 177 s later, on 48 workers, after replaying 490 tiles |
| lost work | 112 s as reported, from a rate that this commit judged too early; about 60 s at the true rate |
| solve | 1,378 s |
| componentwise error, from regenerated rows | 4.2e-16 |
