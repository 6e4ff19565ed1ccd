# Promises under load

**Problem.** In bursts on machines, a job's first promise was 29 to 82% too short. It was the time of a healthy job among those that already ran. Five things were missing:

| cause | remedy |
|---|---|
| The uploads behind it use the same cores | The forecast has them, and the jobs that they become |
| Jobs that start later slow it too | Each job's pace is 1 ÷ (1 + the others' use of its threads), from one start or end to the next |
| Pauses: 21 s became 40 | Ten waits for all workers. That fits 64,000 and 125,000 on 64 machines and 250,000 on 256: each lost 19 to 36 s |
| A busy cluster learnt no corrections, and an idle one learnt pauses as slowness | Every smooth low-rank job teaches, after its foreseen slowdown is divided out |
| A worker's first forecast used no corrections, and a dense job's first seconds had no arithmetic in them | It reads them first; the job keeps what it was booked for until it has a rate |

**How to know of uploads and pauses.** etcd has no upload's progress, and asking every worker at each start costs 256 calls. But each worker is sent an equal share of every matrix, and pauses
as the others do. So the worker that forecasts counts its own parts, and notes when its own timer is late. A slow client then counts for as little as it sends. It is wrong if only that worker pauses.

*One learnt factor for everything* would have been less code. It knows nothing in a cluster's first burst, and would carry a burst's slowness over to the lone job after it.

**Against the measured bursts,** all with pauses and a crash a job. These are replays: the forecast was given the uploads' true ends, which flatters it, and no corrections.

| machines | orders, thousands | as promised then, % | replayed, % |
|---|---|---|---|
| 64 | 64, 85, 75 | −70, −48, −29 | +14, −14, −19 |
| 256 | 150, 200, 175 | | −29, −23, **−40** |
| 64 | 85, 95, 75, 105, 115, 125 | −66, −77, −72, −65, −68, −29 | **+56**, −18, +4, −1, −11, +1 |
| 64, capped links | 40, 48, 56 | −74, −82, −62 | **+42**, −21, −14 |
| 64 | 40, 48, 56 | −81, −76, −68 | **+47**, +29, +13 |

So 14 of 18 are within 30%, where 2 of 15 were. The first job of a burst is now the one that is promised too much: its waits for pauses are stretched with the rest, which
they should not be. We left that, since it makes up for the crashes that no promise foresees.

**Measured** on 8 local workers without faults, on a machine that other work overloaded threefold, which no forecast knows:

| jobs | before, % | after, % |
|---|---|---|
| three bursts of 14,000, 18,000 and 16,000, each on a new cluster | −33 to −75 | +11 to −46; three of nine within 30% |
| six of 12,000 on short disks: the first wave | −57, −71 | −48 to −57 |
| and those after it, once the first had taught the model | −39 to −68 | −2, −2, +8 |

With three crashes among the 8 workers it was −45 to −64%. **Nothing has been measured on separate machines since the change.** A matrix that will not compress is promised the low-rank time until its sample is in.

**Wrong guess.** We first let pauses at most double a job. One of 40,000 takes 10 s healthy, and 35 to 42 in such a burst.
