# Six of 100,032 seeds that did not finish in time

**The problem.** At b5c42c1, six seeds had clients still waiting 600 s after the last fault. None was stuck: each job
was advancing, many times too slowly, for one of two reasons.

**An epoch of one worker (five seeds).** The coordinator was cut off just as it mustered, began an epoch alone, and
replayed everybody's tiles. Nobody joins a running epoch. In 30659 and 80914 the cut healed within seconds, and the others
stood idle. In 44390, 83007 and 99613 it lasted, but the coordinator stood aside only when an epoch failed (0081), which
was at the very end, when x could not be stored.

Now a muster that reaches fewer than half of the live workers starts nothing. It forgets whom it shunned and asks again,
and after 15 s the coordinator stands aside. Ending an epoch when missing workers come back would also help crews that lack
only a few, but costs an epoch for each flap. It was not built, so a job still goes on without a minority that missed its muster.

**Updates of one tile at a time (11552).** A survivor adopted the tiles in every other column of its row group. They lie in
another stretch of memory, and a run of joined updates ended at the first tile that did not adjoin. So that worker made 4,754
products of 5,838 tiles, and its pivot rows reached the others one by one. The first guess, waiting for snapshots, was wrong: it
took at most about a quarter of a worker's time. Now a run skips the tiles that lie elsewhere, and they form their own. In the
engine's test that is 525 tasks instead of 9,914. The gain on real machines was not measured.

With both changes on b5c42c1:

| seed | 11552 | 30659 | 44390 | 80914 | 83007 | 99613 |
|---|---|---|---|---|---|---|
| solved, in virtual seconds after the last fault | 233 | 104 | 72 | 58 | 131 | 120 |
