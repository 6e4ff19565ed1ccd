# Twins against single holders, and the team's size

**Question.** [Twins](0460-a-team-of-twins.md) do the factorisation's arithmetic twice, so that no step waits for one worker. Do they pay on a small cluster, and how many workers should a ring have?

**Measured** at 4292984: `dam` of 32,000 on 16 pinned workers in four sites, security on, on 32 EPYC cores of a busy host. Each run had a fresh cluster, and numpy checked every answer.
The seeds were 7201 to 7203, one a column. A cell is the solve's seconds, then (load / factor / refine). The first run on the machine, with twins, took 13.0 (4.6 / 5.2 / 3.1) and is not in the table.

| | holders | 1 | 2 | 3 |
|---|---|---|---|---|
| healthy | twins | 11.7 (3.7 / 4.7 / 3.2) | 11.1 (3.9 / 3.9 / 3.1) | 11.3 (4.0 / 4.1 / 3.0) |
| | single | 11.1 (4.0 / 3.9 / 3.0) | 10.0 (3.8 / 3.3 / 2.8) | 11.7 (4.3 / 4.0 / 3.2) |
| all pause 2 s in 30 | twins | 19.2 (5.8 / 8.5 / 4.7) | 16.3 (5.3 / 6.5 / 4.3) | 20.4 (8.6 / 4.9 / 6.6) |
| | single | 19.9 (5.5 / 10.0 / 4.2) | 15.7 (8.4 / 3.3 / 3.9) | 23.3 (7.1 / 12.6 / 3.3) |
| a crash at 4.5, 7 and 1.5 s | twins | 12.5 (4.2 / 5.0 / 3.2) | 11.1 (3.6 / 3.9 / 3.3) | 12.4 (3.7 / 4.5 / 3.5) |
| | single | 12.8 (4.5 / 4.8 / 3.0) | 11.7 (4.4 / 3.5 / 3.1) | 12.6 (4.7 / 3.7 / 2.9) |
| its `recovery_s` | twins | 0.6 | 0.2 | 2.8 |
| | single | 1.4 | 1.4 | 4.8 |

| `ring_size` | holders | 1 | 2 | largest worker, MB |
|---|---|---|---|---|
| 2 | twins | 15.7 (4.6 / 7.0 / 3.8) | 12.5 (3.6 / 5.5 / 3.2) | 463, 428 |
| 4 | twins | 12.6 (4.1 / 4.6 / 3.7) | 12.0 (4.4 / 3.6 / 3.8) | 385, 345 |
| the default, which is 8 here | twins | 11.7 | 11.1 | 348, 325 |
| 8 | single | 11.3 (3.9 / 4.3 / 3.0) | | 272 |
| the default, which is 16 here | single | 11.1 | 10.0 | 348, 328 |

**The defaults stay, but these runs do not prove that twins pay.** On average twins cost 0.5 s and 0.02 matrices between sites when all is well, and gain 1.0 s when all pause and 0.4 s in a crash.
Each of those times is less than the spread of the runs. Only the recovery was shorter every time. Their case rests on larger teams and longer chains, where some holder is nearly always paused.

**On 64 machines they do pay.** At 75a26cb, `dam` 64,000 with all pausing, in turn on the same machines: twins factored in 15.9 and 11.7 s, and single holders in 25.1 both times, where healthy twins take 8 to 9.
The solves took 45.7 and 38.3 s against 47.0 and 51.1. So twins stay the default at every size.

**A ring of 2 is too small,** by 1.4 to 4 s. A ring of 4 costs 0.9 s and leaves half the workers free, which may be the better use of them in a burst.

**Wrong guess: twins would make pauses nearly free.** Pauses cost 5 to 9 s with them. Loading, where they do not help, grew by 1.4 to 4.6 s, refinement by 1.2 to 3.6, and the factoring still by 0.8 to 3.8.
