# The line is measured while the order is sought

**The problem.** `auto` chose the form before it knew the line. With no cap, `dam` 48,000 on one machine took 36 s coded and 18 s raw, and at 1 Gbit/s 67 s against 161 ([3700](3700-where-the-time-goes-at-the-full-size.md)).

## The probe

| option | outcome |
|---|---|
| `estimate`'s probe: rounds of 16 requests, each four times the last | Not used. A round waits for its slowest worker. If each stops for 2 s in 30, one of 16 is stopped two times in three (calculated), and the line looks slow 2 s late |
| Ask `/v1/estimate`, which also knows how fast the disks store | Not used. On an idle cluster it begins a calibration of 5 s |
| Begin raw, and change if the line is full | Not built. What was sent raw would have to be coded by the workers, or sent again |
| **16 streams that do not wait for each other, for 0.4 s** | Chosen. Only the second half counts, and requests that are still out are left to end by themselves. It replaced the first in `estimate` too |

The matrix is dealt evenly, so the rate is the slowest site's times the number of sites. Behind caps of 1,000 and 20 Mbit/s, `estimate` now measures 118.5 and 2.6 MB/s.
With no cap, on four cores of a machine with a load of 190, it gave 1.6 to 1.7 GB/s, where the old rounds gave 3.9 to 4.6 from their last 30 ms.

The probe shares the cores with the search for an order, and so errs low, towards coding. That is the cheaper mistake: at most twice the wait, against five times on a slow line.
Once it is over, the search stops if even a perfect coding would lose.

## The rule

```text
raw   = max(1 / line, 1.3 / sender's cores, 2.4 / workers' cores)
coded = max(ratio / line, (1.3 + the trial's) / sender's cores, 4.4 / decoders) + 6 / decoders
```

These are seconds for a GB. The decoders are the workers' cores, but no more than there are strips. 1.3, 2.4 and 4.4 were measured ([3710](3710-one-reading-makes-the-slabs.md), [3730](3730-the-service-takes-slabs.md)).
The 6 is a judgement: the coded solve cost 10 more than the raw one when it decoded A six times, and is being cut to two. With 16 workers the forms then break even at 12 Gbit/s.

Raw is ruled out, and nothing is probed, unless two copies fit the workers' memory and A with its parity takes under a quarter of the free disks. So `dam` 250,000 on 256 workers of 4 GiB is coded on any line.

**Not known to it:** how fast the workers' disks are. A cluster with a fast line and slow disks gets raw parts, and would do better with slabs.
