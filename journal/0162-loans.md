# Lending tiles to teammates

**Problem.** In a healthy run at n = 32,000, workers were busy for between 25 and 39 s of a 42 s factorisation. The slow ones
changed every ten seconds or so, as other tenants came and went on their cores. 64 machines showed the same. Moving tiles (0006) stops
everybody for a new epoch: one healthy run moved twice and factored in 48.8 s, and a later one without moves in 42.4.

**Options.**
- *Move tiles inside an epoch.* Every route in every site depends on who holds a tile, so all would have to agree. Not built.
- *Have a teammate compute M·A12 and send the product.* It has dropped the old steps that the slow worker lacks, so steps would be
  applied out of order. Not built.
- *Lend the tile for a fixed term.* The holder keeps its address and its old copy. "This tile at step k" is one more immutable
  piece, which a worker of the same row group can make from the multipliers that it receives anyway. A lost message is asked for
  again, and a fault finds the old copy. Recovery, snapshots and routes did not change. Built: `lu/engine_loans.cpp` (now `lu/lender.cpp` and `lu/borrower.cpp`).

**When.** A worker that could do three steps of updates at once asks its teammates, and one with less than half a step says yes.
A term is up to 12 steps. Lag in steps is the wrong signal: a slow worker's column-mates lag too, and are idle.

| forecast (0160), seconds | 16 workers, FP64: even | wandering | fixed, ±30% | 64 workers, FP64: even | wandering | fixed, ±30% |
|---|---|---|---|---|---|---|
| no loans | 29.8 | 30.1 | 36.0 | 91.3 | 90.6 | 103.0 |
| ask at 2 steps, agree below 0.8 | 29.7 | 30.9 | 34.3 | 93.5 | 100.5 | 100.1 |
| ask at 3, agree below 0.3 | 29.8 | 30.2 | 34.4 | 90.9 | 92.2 | 99.0 |
| the same, terms of 24 | 29.8 | 31.6 | 33.7 | 90.9 | 93.4 | 98.3 |

Measured, `random` in FP64 at n = 32,000, with and without: 47.5 and 55.0 s of factorisation on a host with very uneven cores (one run each, before
`cbb4d64`); 46.8 to 50.4 and 47.6 to 50.7 s of solve on an idle one (three each). On 64 machines, where bytes are dear, `dam` took 104.2 and 104.1 s, and
FP64 202.8 and 194.0 (one each, with moves in all four, and another d in the last). **So loans have paid only where a core was slow, and not its link.**

Eager loans chase noise, and pay for it in bytes. Loans even out a team, not the teams: of four workers' spread, half remains.

**Moves** remain for a slow site or a very slow worker. They now assume that an imbalance will last three times as long as it
already has, and that loans cover all but two fifths of a worker's arithmetic. With one and a half times, a site at half speed was noticed only after
about 10 s, and the job took 1.42 times as long. Even with its tiles moved from the start, the forecast is 1.27 and not the ideal 1.14: each
worker that helps receives a second group's multipliers, and the slow site still factors its slices of the panels.

I first assumed that loans cover only a quarter. On 64 machines (`dam`, n = 64,000, `37ad393`) single slow workers then caused three moves, and
the factorisation took 85.5 s. A move costs more than it did: it ends all loans, and every window has to be fetched again.
