# Estimates under load, and the day predicted again

## Estimates

An estimate learnt only from jobs that had run alone, and a busy day has none. A low-rank job now counts too, divided by the slowdown that it was promised, and the more the nearer that is to the newcomer's.
`bench/run day --estimates` asks as each matrix arrives. **The aim of 30% was missed in both runs,** which were calm, on eight workers of a shared machine.

| day | the machine's load, on 32 cores | queue and solve within 30% | errors |
|---|---|---|---|
| a quarter, seed 16, n = 4,000, before that change | 28 | 4 of 9 | −41% to +58% |
| a whole day, seed 21, n = 7,000, in 200 s, after it | 77 to 96 | 34 of 130 | medians: `dam` +21%, `bridge` −22%, `valley` −49% |

The two do not compare, so the change has no measured gain. The second day's jobs waited up to nine minutes for disk, and ran under another load than they were estimated in. An estimate leaves that wait out.
It is the day that had stopped for good in [1630](1630-room-to-run-by-the-bankers-algorithm.md). With those two faults mended, all 151 jobs were verified and acknowledged, three matrices were sent again, and the audit was clean.

## The prediction

`bench/run predict` now asks the service's own ledger and turns, through `ledger_bench`. The record of [1565](1565-the-sweep-day-waits-for-disk.md) cannot be fitted with them, since its waits for the old ledger pass for a slow intake.
So we played ten days with that entry's rates set by hand: 10.9 GB/s taken in, 2.3 solved, and 0.9 from one sender. Users send from all sites. **Predicted, in minutes:**

| Gbit/s | GB a disk | median job | the median day's slowest |
|---|---|---|---|
| 10 | 24.4 | 7 | 45 |
| 10 | 24.4, and nobody pins | 6 | 23 |
| 10 | 64 | 6 | 27 |
| 2.2 | 24.4; 64 | 68; 25 | 263; 125 |
| 1 | 24.4; 64 | 569; 227 | 779; 610 |

- Without pins, 24 GB a disk now do as well as 64. With them, two or three pinned models of over a terabyte together really fill the disks, at 4.3 times their size for an hour.
- The rest at 10 Gbit/s is the solves. At 3.5 GB/s solved, the slowest job without pins takes 15 minutes, and the quarter of 1565 at its true pace 862 s.
