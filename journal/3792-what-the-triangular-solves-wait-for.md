# What the triangular solves wait for

**Problem.** At the full size, 22 triangular solves took 28.3 s ([3700](3700-where-the-time-goes-at-the-full-size.md)), and one is 0.2 CPU-seconds. The guess was that twelve shelves make too long a chain of messages, and that fewer holders would be quicker.

**What that run's timeline shows.**

| | seconds |
|---|---|
| The first solves wait for the shelves to be filled, beside the moving of the fine copy and the saving of the factors | 7.4 |
| Three times, a request goes to another site, whose holder has yet to fetch what it is asked for | 1.0 to 2.2 each |
| A solve otherwise | 0.3 to 1.0 |

So the mean of 1.3 s is not the chain's. Three detours are what chance gives: 15 pairs of holders, each stopped together about once in 225 s, for 50 s.

**Nothing was changed.** The first row is for the classes of traffic, and for a fine copy that does not move.

| option | by calculation |
|---|---|
| four shelves in place of twelve | A third of the detours, and a round waits for the slowest of four. But each takes 2.5 s to fill in place of 0.8, and computes three times as long |
| a third holder in the caller's site, filled at once | No detours: 4 s of that run, or 1.5 s of a run with eight solves. It fills half as much again, just when the first solve waits |

Neither can be measured on one machine, whose workers share cores and have no link to fill.
