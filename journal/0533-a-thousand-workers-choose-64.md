# Of a thousand workers, 64

**Problem.** A dense job of 64,000 took 128 of 1,000 workers and d = 768, and 1.35 times as long as on 64 ([0205](0205-a-thousand-workers-on-machines.md)).

**Cause.** The choice of d allowed for pauses, more so with more row groups, and the choice of workers did not. So twelve row groups were taken for a gain of 5%, and then given wider panels against the pauses that they invite.
A lone dense job's candidates are now compared with that allowance, and it gets the same grid of 1,000 workers as of 64. A worker needs 1 GB for that; the run of 0205 gave each 0.8, so it could not have chosen 64 anyway.

Seconds to factor, with the real engines on an imaginary clock (`forecast -n 64000 --unevenness 0.25 --window-mb 300`):

| workers | d | healthy | all pausing |
|---|---|---|---|
| **64** | **512** | 35 | 115 |
| 128 | 768 | 35 | 122 |
| 128 | 512 | 29 | 160 |
| 256 | 512 | 27 | 237 |

The low-rank method takes 128 workers to compress its 125 strips, and the same two rings of 32. Its model gives 0.8 of the time on 64, but has no term for the connections of a thousand.
**Neither method has been measured on 1,000 workers since.**
