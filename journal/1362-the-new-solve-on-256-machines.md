# The new upload and solve on 256 machines

**Questions that one machine cannot answer.** It has the whole matrix in its page cache, 16 workers where the design is for 256, and no tunnel that takes half of each core.

1. What does each phase cost at n = 250,000, and which of them wait for the slowest of 256 workers?
2. Do two levels of skeleton rounds beat one, and the plain ring?
3. Does one host fill its link, and how long after its last byte is the answer there?

## Every run

`dam` of 250,000 from all machines, healthy, with the defaults, unless a row says otherwise. Seconds, one run each; every answer in the table was verified without the service.
Runs 1 to 3 were on one set of machines, with links of 10 Gbit/s. The others were on a second set, with no cap unless one is named. Each seed is another matrix.

| run, and seed | commit | | last byte | answer | acknowledged | solve | ordering | compressing | rounds | root | refining |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | `898cb223` | no fine copy yet; workers beside voters starved, and an epoch was lost | 87 | 206 | 253 | 111 | 13.6 | 12 | 7.6 | 8.2 | 30 |
| 2 | later | nine digits; those workers drained by hand | 32 | 117 | 163 | 76 | 9.3 | 18.0 | 10.7 | 8.4 | 24 |
| 3 | the same | faults | 34 | 173 | 220 | 128 | 12 | 27 | 13 | 11 | 39 |
| 4 | `3275aae4` | six digits | 27 | 81 | 110 | 49 | 5.4 | 13.2 | 9.2 | 2.4 | 16 |
| 5 | the same | faults; the nodes' second matrix | 22 | 133 | 162 | 103 | 10.5 | 15.0 | 11.4 | 2.1 | 31 |
| 6 | `2e3cdb25` | one level | 29 | 82 | 113 | 46 | 6.5 | 13.2 | 3.6 | 5.9 | 15 |
| 7 | the same | no fine copy | 31 | 97 | 136 | 61 | 6.6 | 11.8 | 7.3 | 3.2 | 30 |
| 8 | the same | no rounds | 32 | 138 | 173 | 102 | 5.6 | 12.7 | | 57.1 | 25 |
| 9 | `4c0fafcc` | connections opened while ordering | 27 | 76 | 106 | 44 | 8.3 | 11.0 | 6.9 | 1.6 | 15 |
| 10 | the same | one host; faults; a machine vanished | 699 | 831 | 836 | 102 | 19.2 | 12, and 9.0 | 9.6 | 2.4 | 30 |
| 11 | `89569a19` | connections opened during the upload | 40 | 98 | 127 | 53 | 6.2 | 14.4 | 10.2 | 3.3 | 18 |
| 12 | the same | `valley-top`, 105,000; the nodes' second matrix | 21 | 176 | 188 | 151 | 3.2 | 12.4 | 19.5 | 88.0 | 27 |
| 13 | the same | one site; 10 Gbit/s; faults | 152 | 325 | 368 | 167 | 15.6 | 8, and 60.8 | 18.7 | 3.7 | 45 |

Load cases, until the client had x: one took 24, 17 and 20 s after runs 3, 4 and 11, and a hundred 154, 97 and 114 s after runs 3, 5 and 11. We stopped the check of the 97 before it ended: 256 machines were each fetching 200 MB from the store. They now pass x down a tree.
Plain TCP from the client's host carried 399 MB/s under the caps, and 559 and 665 without, in tests of 10 and 20 s.

**Defaults.** The rounds take factoring from 57 s to about 10. One level and two are level within the noise (9.5 against 8.4 to 13.4), and two stay, for their smaller root. The fine copy costs 1 to 2 s of compressing and saves 14 of refining.

## Each phase beside its limit

The limit is a worker's, by calculation: 2 GB of rows at 0.15 s from memory, 120 MB/s each way, and 35 ms for a round trip.

| run 9 | limit | the median machine | took | what holds it back |
|---|---|---|---|---|
| upload | 7, to make, hash and write its rows | 16 | 27 | the slowest machine; fresh pages |
| start | 0.2 | | 1.0 | a list of 31,250 parts, through one core |
| ordering | 1.5, with 60 MB and METIS at the coordinator | 1.2 in the search | 8.3 | handshakes; the slowest reader; one core |
| compressing | 2.2: a scan, 130 MB, and 0.9 of arithmetic | 7.4 | 11.0 | every strip needs rows from every reader, twice |
| rounds | 1.6: ten tasks in a row | | 6.9 | each host fetches from all strips; the patches are filled meanwhile |
| root | 0.9 | | 1.6 | |
| refining | 4: three passes, and 17 steps of five round trips | 0.6 a pass, in run 4 | 15.0 | a pass takes 1.5, and a step 0.6, with four columns through the coordinator's core |
| second copies | 17 | 15 | 31 | the slowest machine |

The median machine idles for over half of the solve. Two slow ones in run 9 idled for under a tenth of ordering and compressing. Their profiles have the same shape as a quick one's, with everything twice as dear.

## What we tried

| | |
|---|---|
| fewer rows for slow machines | Not built. A machine's cost for a GB in run 4 had a correlation of 0.5 with that in run 5, and 0.3 with each of five small benchmarks. Who is slow changes within minutes. |
| the search for neighbours reads the page cache itself | Its reading and arithmetic fell from about 0.6 CPU-seconds to 0.25 on a usual machine, from profiles of different machines. |
| a pass no longer looks at every open part after each answer | That was 0.2 s of the coordinator's core in each pass, and left its profile. |
| a part that lacks a few pages is mapped, not copied | Copying fell from about 0.3 s of compressing to 0.05. |
| connections opened while the unknowns are ordered | **We had guessed that bytes held up the first fetch,** but half as many took as long (run 7). A worker's 980 handshakes cost 2 s, and 4 on a slow machine. Opening them earlier took the fetch from 6.6 s to 3.8, and added 2 to ordering. |
| connections opened during the upload | Kept. In run 11 the fetch took 3.9 s and ordering 6.2. But that run was slower in every other phase, and its upload by 13 s (the median machine wrote its rows 30% more slowly, handshakes included), so **the gain is not shown**. Where the workers' own cores make the matrix, this can only move the cost. |

## What is left

- **Short waves.** `valley-top`'s first level kept half of the unknowns, and its second, which took 15 s, 83% of those. The root was then 50 steps of 1.8 s. The cost model expected 42 s, and chose no fine copy. We did not run the plain ring beside it.
- **A crash with one copy.** In run 5 it cost 25 s, of which 16 went on 91 parts from the one core that had made them. In run 10, three parts had no second copy yet, and the next epoch began after 14 s. Nothing else goes on meanwhile.
- **Pauses.** With one copy, each of about eight steps that need every worker waits up to 2 s.
- **Cold rows.** These machines drop pages that have been idle for a while, and an older matrix keeps its place against a new one. Workers read about 600 MB again in run 5, and we suppose that run 10's ordering was as cold. Reading ahead near an upload's end would hide that.
- **Run 13's compressing took 61 s,** after a crash, and its passes 8 s each. The worst strip waited 26 and 30 s for its two fetches. Two machines that we looked at held an even share of the rows, and read about 1 GB from disk while the unknowns were ordered, and 0.2 to 0.6 GB more in each later phase. Whether the disks, the caps or requests to second copies are to blame, we have not found.
- **The commit** took 4 s, but 28 s in run 10, which had lost a machine. We did not look into those 28.
- **A hundred load cases** spend 35 to 41 s of a batch's 61 in three passes, each of which brings up to 200 MB to every worker. The last batch ends 30 s after the first.

## The figures before this work

### Sent from one site, over 10 Gbit/s

At `ef72ace`, `bench/machines --folder DIR day --burst 250000 --seed 4 --sent-from one-site`, with each pair of sites capped at 10 Gbit/s. Here one site's 64 machines sent all the rows.
Every worker stopped for 2 s in every 30, and one was killed while the unknowns were being ordered.

| seconds until it starts | solve | loading | factoring | refining | first byte to answer | to acknowledgement | componentwise error, from the rows | lost quorums | changes of coordinator |
|---|---|---|---|---|---|---|---|---|---|
| 185 | 215 | 71 | 80 | 51 | **400** | 404 | 4.6e-17 | 0 | 0 |

**The answer was verified without the service**, in all 250,000 rows. The counts are from the logs of all 256 workers. The client had x after 407 s.
The upload sent 1.03 matrices between sites, and the solve 0.07. The fullest worker had 1.2 GB of memory and 6.1 GB of disk.

### The low-rank method

At `75a26cb` (the first four rows) and `73a8e82`, one after another on one cluster, in seconds. The rows with faults are `bench/machines day --burst N...`: every worker stops for 2 s in every 30, and one is killed for each job.

| | until it starts | solve | loading | factoring | refining | first byte to answer | aim |
|---|---|---|---|---|---|---|---|
| 250,000, healthy | 71 | **98** | 19 | 53 | 22 | 169 | a solve of 150 |
| a new load case on it | 2 | 13 | | | 11 | 16 | 30 |
| a hundred at once | 11 | 94 | | | 80 | 107 | 90; **missed** |
| 250,000, with faults | 82 | 130 | 30 | 61 | 31 | **211** | 360, and a solve of 200 |
| a burst of six, with faults: 150,000 | 67 | 138 | 63 | 41 | 24 | 205 | |
| 170,000 | 221 | 145 | 49 | 48 | 40 | 366 | |
| 190,000 | 208 | 170 | 57 | 58 | 47 | 378 | |
| 210,000 | 275 | 303 | 76 | 170 | 47 | 579 | |
| 230,000 | 519 | 172 | 64 | 54 | 45 | 690 | |
| 250,000 | 630 | 148 | 42 | 58 | 39 | **778** | 1,500 |
| `bridge`, 250,000, healthy | 73 | **129** | 26 | 75 | 26 | 203 | a solve of 150 |
| 250,000, the coordinator's site cut off for good while factoring | 69 | 132 | 26 | 47 | 47 | 202 | |

The factors of 250,000 unknowns take 2.6 GB, and refinement took 7 passes. The healthy solve sent 0.06 matrices between sites and its upload 1.00, and no worker used more than 1.1 GB, or 1.6 with a site cut off.
In the burst, the fullest worker had 2.1 GB of memory and 12 GB of disk. We do not know why its 210,000 took so long to factor. Its first estimates were 58% too short to 23% too long, and four of the six missed the aim of 30%.

The upload and the factoring now take most of the time. The factoring is a chain of 245 steps, in which the team computes for a third of the time.
The crash in the fourth row came while the matrix was being compressed, and cost 11 s.

At `852cca2`, on other machines and before [sketches](0514-sketches-on-the-cluster.md), the healthy solve took 153 s, and the job with faults 294 s from its first byte.
Factoring did not change in between and took 62 s then, so some of the gain is that of quicker machines.
A burst of 150,000, 175,000 and 200,000 with faults took **341 s** then, against an aim of 600. A burst of six and a `bridge` did not end on those machines, of which 23 vanished for a reason that we did not find.

