# Shorter steps

**Problem.** Thirteen steps follow one another, and each was mostly waiting ([1660](1660-where-refinement-s-time-goes.md)).

| change | its gain |
|---|---|
| **A product crosses between sites once.** A patch's holder fetched its slice of x only when it was asked. Now the caller's relay sends it ahead to one holder in each site. That costs the caller no bytes, which [1491](1491-helpers-in-step.md) had feared | The products of a first solve of `dam` 8,000 on a busy machine: 0.08 s each before, on 32 workers, and 0.05 to 0.07 after, on 16 |
| **Steps have their own threads.** A sweep of 2 ms stood in the queue of the compute thread, behind other jobs' tasks of up to a second, in each of twenty rounds. Now the kernel shares the core between them | not timed by itself |
| **Others take a wide solve's columns.** The coordinator then moves 1 MB for a unit load, where it moved about 8. It is for a patch's lines, the condition estimate's eight columns, and four columns of a million. For four of 250,000 it had lost (1491) | likewise |
| **Shelves are filled at every site while the root is factored,** if helpers will come. A load case still fills them when they are first asked. Their first solve had waited about 3 s for that | likewise |
| **Helpers are dealt evenly to the sites,** and take turns with a site's two holders. By lot, one site's holders had been saturated while the others were half idle | likewise |
| **A late shelf's twin is asked within the round,** and the caller sends a slice on itself if its relay is silent. With pauses, and hosts that stole half of a dozen cores, rounds had taken 25 to 90 ms and products 0.8 s | likewise |
| **A patch's root is read into the page cache while the patch arrives.** Reading it had taken about 5 of the 16 s of ordering | likewise |

**Asking every late shelf's twin lost on a machine with three times as much work as cores.** Fifteen load cases of `dam` 8,000 refined for 5.4 to 8.1 s, against 4.2 to 5.0, in four noisy runs each. So a solve may now waste only about one such request.

## On one quiet machine

These runs have all changes of 1661 to 1663 but the late twins, the silent relays and the slow relays.

`bench/run answer -n 30000 --example dam --pin --mbit 10000 --scratch /dev/shm --set fine_copy=3 --load-cases 1 15 100`, with 16 workers and no AVX-512. Seconds in three alternating runs. Every answer was checked with numpy.

| | `4918b189` | `1471b62c` |
|---|---|---|
| the first solve's refinement | 2.76, 2.53, 2.48 | 1.98, 1.99, 1.85 |
| the solve of one load case | 2.0, 2.2, 2.3 | 1.7, 1.8, 1.7 |
| of fifteen | 4.3, 4.3, 4.6 | 3.9, 4.1, 3.6 |
| of a hundred | 9.2, 8.9, 8.6 | 8.5, 6.9, 8.0 |
| a hundred, by the client's clock | 11.0, 10.8, 10.9 | 10.9, 9.4, 10.1 |

One machine has no slow or paused worker, so most of these changes do not show there. The profile of a hundred load cases is flat: at n = 8,000, decoding the fine copy and multiplying by it are about a tenth each.

**A chain of fifty patches does not get slower.** With `bench/run patches -n 4000 --workers 8 --rtt-ms 4 --method low-rank --shapes 100+0 --chain 50`, each ten took 1.05, 0.99, 1.09, 0.94 and 1.08 s a patch, and 44 used old factors.
That is one run on a busy machine, and a small matrix.
