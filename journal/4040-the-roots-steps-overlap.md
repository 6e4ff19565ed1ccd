# The root's steps overlap

**Problem.** `valley-top` of 105,000 leaves a root of about 25,000 unknowns, whose LU took 41 to 51 s on 256 machines ([1677](1677-wider-groups-for-short-waves.md)).
Each step waited for all of the last one's multipliers, recompressed a whole column, played a tournament and solved for all its multipliers, on one core. On a quick core those chains are 7.8 s of updates and 4.6 s of panels, and 249 MB cross a link one step after another. All its arithmetic is 80 CPU-seconds.

| option | by calculation |
|---|---|
| a grid of holders, with a task for each tile | The least work for each holder. But a second engine, with its own recovery, and a hop more in every tournament |
| a column's holder lends tiles to idle workers | A tile and its multipliers are 1.6 MB, which take as long to send as to use |
| a second level of skeleton rounds | Its chain costs what it saves, and a loose one does not converge ([1532](1532-short-waves-take-fewer-digits.md)) |
| **the columns stay, and their multipliers go in bands of rows** | The same engine, panels and checkpoint. It is as quick as its busiest holder |

**Decision.** A step's first band, its *head*, has the pivots and the next two or three blocks of rows. The next step's head needs only that, so the holders of a dozen columns work on their lower bands at once.

- **The tournament is among the head's rows, if that is sound.** A sketch of four rows of the column as it was at first shows how large the multipliers would be. Above 30 the column waits for all its rows, and all play, as before. The growth is still measured, and the gate still judges.
- **The bits do not depend on the order of arrival.** Each tile is recompressed after the same steps as before, but whenever its own bands have come.
- **The digests are unchanged.** Whoever has all of a step's bands joins them, and so has the digest that the next step's last band must name. Bands of two histories give a digest that neither has.
- **A column that is partway through a step has no digest, so a new epoch replays it.** That can cost a root's time again. The ring without rounds runs for minutes, so its steps stay whole.
- A ring has up to 64 holders, if two sites beside the coordinator's have so many, so that each has one column.

**Method.** `numeric_bench root` runs the real engine of each holder on a clock that counts its CPU time, 2 ms and 150 MB/s for a hop, and 8 ms of CPU for a MB that is passed on. It has no pauses. One run each, on a loaded machine with AVX-512, where CPU times vary by a fifth.

| seconds | `valley-top` 105,000: 24,461 unknowns | `dam` 250,000, one level: 19,289 |
|---|---|---|
| whole steps | 16.5 | 1.74 |
| bands of two blocks, and a bound from norms for the tournament | 11.0 | |
| **bands of two, and the sketch** | **6.4** | **1.11** |
| bands of three | | 1.06 |
| the floor of this design: the busiest holder | 4.4 | 0.55 |
| the largest multiplier: whole steps; bands | 82; 106 | 28; 42 |

The sketch's figure stayed under 12 in all 48 steps of the first, and under 5 in the second.
At n = 16,000, `slit`, `tunnel`, `bridge` and `springs-1e-10` need the same iterations as with the whole tournament, to a tenth.

**What failed.** We first bounded the multipliers by the heaviest row times the inverse. A root's unknowns have weights, so that reached 550 where the sketch stays under 12, and 7 of the 17 steps that we looked at waited for all their rows.
Fewer recompressions before a column's turn saved up to a sixth of their CPU time, and lengthened the chain, to 7.2 and 7.7 s, and to 8.0 with bands of three.

**Bands are a little higher than the best.** A root has at most 18, so these two get three blocks: each band costs every holder about three requests, which the bench does not count.

## One task ran six times

Of the 103 tasks of `valley-top`, one took 2.8 s where the mean is 0.65. Each tournament removed one to three rows, and the next found another with a multiplier of 35 to 54. After the sixth it kept all its 1,094 unknowns.
Now 30 is allowed at first, and 100 after a tournament. The chain of that level, 6.6 s before, was not measured again.

## What waiting costs, and two mistakes

**Method.** The simulation, in which work takes nearly no time: 108 workers in four sites, 245 groups, and a root of 61 steps on two rings of 32 that change sites twice. Seconds from the last link to the last panel.

| | healthy | every worker pausing 2 s in 30: three seeds |
|---|---|---|
| bands, as first built | 3.8 | |
| a source that has dropped a step ends the others' wait | 1.6 | 2.5, 2.9, 3.7 |
| **a source sends all the bands that it has** | **0.8** | **1.4, 2.2, 1.3** |
| whole steps, which have the fewest messages | | 1.4, 2.0, 1.2 |

- A holder that was over 16 steps behind found its neighbours' bands dropped, and then waited a hop's patience for each column between it and the step's own holder: 3 s. With slow steps, no pause had left a holder so far behind.
- One band for each request made every change of site, and every detour to the twin, cost a round trip for each band.

**On 256 machines, with both mistakes still in it,** the root of `dam` took 11.2 s for 39 steps: one run, with pauses, on hosts that stole up to a quarter of the cores. Merging took 2.1 s, two stalls 3.2, and the other steps about 0.15 s each, for tasks of 2 to 10 ms.
The fine copy's 30 GB were moving meanwhile, and each holder sent 130 MB of them at about 50 MB/s. Now a holder neither sends nor fetches those tiles until its own column is finished, for up to 6 s. That is not timed.
