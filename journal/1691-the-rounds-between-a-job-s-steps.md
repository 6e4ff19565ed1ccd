# The rounds between a job's steps

**Method.** We logged every request of a client and every call to the voters, with its start and length, and every reason for which the scheduler passed a job over. Four sites, 25 to 40 ms. Each saving is read from such a trace.

| found | change | saves |
|---|---|---|
| A worker cross-checked each answer with the voters of whichever sites its name gave, so most peeks took 40 ms | It learns which are nearest. Above 160 workers it does not, or one site's voters would get all the questions | about 6 ms of each of a dozen calls in a row |
| A load case on a matrix whose parity is deferred went in one request, came back unacknowledged, and was then opened and committed again | It is followed from the first | 0.52 s |
| The command line asked once more for the status of a job that it had seen end | It does not | 0.12 s |
| A commit read its job, and then the roster | One read brings both | 0.11 s |
| A load case read its lender, and then the lists; its delegate read the lender, and then the queue | Side by side | 0.07 s |
| Every worker touched an upload with its first part | Its creation counts as a touch | two commits a worker |
| Looking for an upload's marks waited for paused workers twice, and so did listing what is stored | Once each | 1 to 2 s each with pauses, by reading |

**The crowd waited in the queue, not for cores.** Small jobs spent a median of 0.7 s there, and some 3 s.

- A load case never learnt of its lender's low-rank factors: the test for "may be low-rank" is false for any job that has made an attempt. So it could join a batch only while that was refining, and whatever was out of its turn waited behind it.
- A dense load case that was out of its turn could not start on an idle cluster. Now up to 24 right-hand sides on existing factors count as light.

**Tried and dropped.** Letting light jobs pass any job that waits for its matrix. They take nothing that it needs, but the test of fairness counted three of a busy user's jobs ahead of a light user's, where two are promised.

**The crowd's gain is not shown.** Three runs on a quiet machine were cut off by our own limit of 62 s, set-up included, before they printed anything. One on a machine with a load of 50 to 116 gave 268 jobs a minute, all right, which says nothing of speed.

**Found on the way.** A quicker commit met figures of the disks that were a heartbeat old, and refused as too large an upload that had been admitted. It now waits for fresh ones.

**Not built.**

- x inside the reply that shows the ending, which would save 0.1 s. Downloads are audited, and polls are not.
- A roll call that does not wait for paused workers. It would save 2 s of over 80 at the full size, but the epoch needs their kernels and their parts, and the next step waits for whoever is paused then.
- Fewer rows for slow workers. Behind one host's link, a part's time is mostly the sender's own queue.
- Holding second copies back from workers that wait for their disks. We had guessed that this made the last machines late. Their samples show no waiting for the disk, and no idle time: one lost up to 79% of its core to its host, and another was simply three times slower.

## Slow links

With the rows kept in the sender's site ([1241](1241-rows-stay-near-a-slow-link.md)), one run in three had taken 65 s for 42. The factors' shelves gather in the coordinator's site, which could be any.
`dam` of 22,000 over 200 Mbit/s, on a crowded machine: 13.5 s with the coordinator near, and 21.8 and 22.3 with it far, where eleven triangular solves took 10 s for 0.4. A worker of the rows' site now coordinates. Refining then took 4.0 s for 10.1, in one run at twice the load.

## Many cores

`bench/run answer --mbit 10000 --only-answer --variants workers=32,threads=1 workers=4,threads=8`, unpinned on 32 quiet cores without AVX-512, at a147efff. The solve's seconds:

| | 32 workers of one thread | 4 of eight |
|---|---|---|
| `dam` 32,000 | 7.61, 6.68, 6.40 | 6.27, 6.41, 6.53 |
| `random` 16,000, dense | 8.28, 8.56, 9.54 | 7.56, 7.25, 8.01 |

We had expected the three strips that a worker compresses at once to hold it back. Loading took 2.2 to 2.3 s against 2.4 to 2.9, so we changed nothing. Both clusters leave most of their cores idle at these sizes.
