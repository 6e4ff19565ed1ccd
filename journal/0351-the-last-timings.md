# The timings of the finished system

**Problem.** The figures had been taken one at a time, at a dozen commits and on three kinds of machine, and nearly all before TLS. They lay on five pages,
each with "earlier" and "older" runs among the newest. A reader could not tell what the system does now.

**Choice.** One commit, one idle machine, one sitting, and one page: [the results](../docs/results.md). What they replace is in [0350](0350-earlier-timings.md).
Cases that did not fit in the 41 minutes have [a page of their own](1140-cases-that-were-not-timed-again.md), which says so. We chose many cases once over a few cases
three times, except beside HPL. So a verdict within a tenth of its limit is not safe either way. `bench/run --write` now records the commit.

**What moved.**

| | before security | now, at 1e1ba22 | now, with security off, once |
|---|---|---|---|
| `random`, FP64, s | 44.2 to 51.5, median 47.5 | 49.4 to 54.3, median 52.6 | 46.5 |
| `dam`, s | 18.4 to 19.5 | 19.4 to 22.9 | 20.0 |
| HPL, s | 62.0 to 65.5 | 59.3 to 63.4 | |
| HPL ÷ FP64, by medians | 1.33 | 1.13 | 1.28 |
| the burst at half size, an hour | 1,265 against HPL's 1,410 | 1,241 against 1,710 | |

The first column is this same machine, at 97eaab2 but for the burst.

- **FP64 went from met to missed.** With security off it is as fast as it was, so we see no regression in the engine, though one run cannot rule out a small one.
  Security takes 5 to 6 s, and HPL was 4 s faster than before, when other cores had been busy.
- **A wrong guess:** that [the faster cipher](0233-a-faster-cipher.md) would bring security under 10% on a processor that has it. It cost 10 to 14%.
- **The burst's gap widened because HPL ran faster,** on a machine that this time had no other work. Ours is about what it was. We expected a larger burst to
  favour us, since uploads grow as n² and the arithmetic as n³. From 16,000 to 24,000 the ratio went from 0.73 to 0.74. Small jobs suffer most among large ones:
  one of n = 6,000 on all 16 workers spent 26 s in refinement. We did not look into why.
- **The fallback went from missed to met, and we did not change it.** It took 40.3 s, as before; the direct run that it is divided by took 27.0 s here and 23.9 s on the EPYC.
- **The estimate of a solve is about a fifth too low on this machine,** where it had been within 19% either way on the EPYCs that it was fitted to.

**A thousand processes** had not been seen to finish a job here since [0204](0204-why-a-thousand-processes-collapsed.md). With TLS they did, at the first try:
[ready in 64 s, and solved in 67 s](1728-past-runs-from-16-to-1000-workers.md) with a worker killed. Both are over twice the times without TLS, on a machine whose other load we did not hold equal.
