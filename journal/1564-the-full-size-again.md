# Short waves, patches and the sweep day on 256 machines

**Questions that one machine cannot answer.** It cannot hold these matrices, and has no slow machine for the others to wait for.

1. Do the new rounds shrink `valley-top`'s root at n = 105,000, which took 88 of its 151 s?
2. What do load cases and patches cost on a `dam` of 250,000?
3. Does the sweep day's busiest quarter of an hour, 3.1 TB with faults, give every answer within 15 minutes?
4. What do models of 250,000 and 1,000,000 unknowns, and a sweep, take with faults?

All machines were AMD EPYC of family 26, with AVX-512. We ran no older code on them, so some of each gain over [1362](1362-the-new-solve-on-256-machines.md) and [1505](1505-the-main-job-again-on-separate-machines.md) may be theirs.
Seconds, one run each. Each answer was verified without the service, unless its row says otherwise. [1565](1565-the-sweep-day-waits-for-disk.md) has the third question.

## Stored matrices, healthy, at `4c580100`

| | input is in | answer | acknowledged | solve | ordering | compressing | rounds | root | refining |
|---|---|---|---|---|---|---|---|---|---|
| `valley-top` 105,000, seed 41 | 20 | 103 | 112 | 80 | 2.8 | 7.5 | 6.1 | 40.8 | 22.3 |
| `dam` 250,000, seed 42 | 31 | 71 | 102 | 36 | 3.8 | 7.0 | 7.5 | 3.2 | 13.8 |
| one load case on it | 2.7 | 14 | 15 | 12 | | | | | 9.9 |
| a hundred | 5.5 | 82 | 84 | 77 | | | | | 75.6 |
| a patch of 100 rows | 5.8 | 42 | 196 | 36 | | | | | 33.0 |
| of 5,000 rows and 5,000 columns | 37 | 91 | 37 | 53 | 15.8 | 8.6 | 7.2 | 2.1 | 17.6 |

- **`valley-top`** ran one level, which left 34,746 unknowns where two had left 43,315. The root was 34 steps of 1.2 s on 100 workers, with the median machine 85% idle. It had no fine copy, and made 13 passes.
- **A hundred load cases** went to 50 workers, two each. All took 62 s, about 42 of them in three passes. Then 11.6 s passed until x was stored, with the median machine 90% idle and only the coordinator's busy.
- **The small patch** found its scales after 16.3 s. The machines read about 1.1 GB each from disk meanwhile, and for the second half of that time only the coordinator's was still reading.
- **The large patch** was factored anew, and read about 1.3 GB a machine from disk while ordering.

## Models, with pauses and a crash, over 10 Gbit/s, at `b3c5750f`

| | the client had x | accepted | ordering | compressing | rounds | root | refining |
|---|---|---|---|---|---|---|---|
| `dam` 250,000 | 70 | 11.2 | 1.7 | 3.7 | 16.1 | 2.4 | 29.7 |
| `dam` 1,000,000, on fresh nodes | 255 | 23.0 | 6.8 | 14.7 | 71.2 | 10.5 | 121.1 |
| `elastodynamics` 105,000, eight frequencies; the phases are 25 Hz's | 183 | 10.9 | 1.8 | 8.9 | 16.0 | 2.3 | 32.6 |

The first and the last ran by `farsolve solve` and `sweep` on what the day had left: 255 workers, which were still pausing. The worker that we killed had just joined with an empty disk.
The client's host checked those answers. The pauses ended 30 s before the sweep did, and the day's own check ran for about 40 s beside it.

**The sweep ran three jobs at a time, and those whose logs we read had all the workers,** where we had expected 48 each. Three took about 62 s, so a hundred would take about 2,100. We do not know whether a longer queue would be packed better.

**At n = 1,000,000 the fine copy left 3 passes of 13.** The first round still took 51 s, with the crash in it, so asking fewer strips at once shows no gain.

**Not run:** 1,000 workers, the burst of six, five hundred load cases, patches with faults outside the day, a hundred frequencies, and a lone upload from one host or one site.

## Of the earlier dense runs, moved here from the manual

- **The end of the factorisation waits for its steps.** With little arithmetic left, a step took 1.6 s when healthy and 2.9 s with pauses, since some worker on its path is
  nearly always stopped. The triangular solves suffer in the same way.
- **The voters' machines are among the slowest.** In the first run of 250,000 the tunnel and etcd took up to 514 s on them, against the average of 270.
- **Tiles moved in the healthy run**, in four epochs, because the machines are uneven. We did not run it with moves off.
