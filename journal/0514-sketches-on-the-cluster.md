# Large matrices are compressed from sketches, and only the skeleton rows travel whole

**Problem.** At 250,000 on 256 machines, gathering and compressing the rows took 34 s of a solve of 153, and sent 0.24 matrices between sites against an aim of 0.1.
On capped links those bytes also compete with the uploads. The reference had shown that [sketches](0474-16-bits-sketches-and-hmat-oss.md) lose no accuracy.

**What we built.** Gathering is now the first of two rounds. A row's run for a tile is 48 random sums of its entries. The strip's worker picks each tile's skeleton
from those, and the rows' readers ask it which rows they owe, read their parts once more, and send them. A tile whose rank is too high for its sketch has every row in its skeleton.
The readers ask, so nobody needs a map from rows to readers. Each row is sketched by itself, so its bits do not depend on who reads it, and twins still agree.

**Not built:** compressing each part's 64 rows where they lie. That needs no second round, but gains nothing once the rows are shuffled.

**Measured** at 75a26cb: `dam` 64,000 on sets of 64 machines, the two designs in turn on the same set, every answer checked independently.

| seconds | loading | solve | between sites, × matrix |
|---|---|---|---|
| healthy, sketches | 3.5, 3.1 | 18.4, 14.9 | 0.14 |
| healthy, whole rows | 5.4, 4.8 | 17.9, 16.7 | 0.28 |
| all pausing, sketches | 15.3, 13.7 | 39.1, 42.4 | 0.15 |
| all pausing, whole rows | 11.4, 10.6 | 38.1, 42.6 | 0.30 |

Both took 6 passes, with factors of the same size. At 125,000 a solve sent 0.10 matrices. At [the full size](1727-past-runs-at-the-full-size.md) it sent 0.06, and compressing took 9 s instead of 34, on machines that were about a sixth quicker.

**The cost** is two more waits for all workers, which is 3.5 s when all pause. At 64,000 that outweighs the 1.8 s that they save when healthy, and the case rests on the halved bytes.
At 32,000 they would move half as much instead of a fifth, so they begin at 60,000 (`sketch_from_n`).

**Wrong guess: a narrow tile needs fewer samples.** With half the tile's width, 6 of 2,000 simulated runs needed a second attempt. It is the samples beyond the rank that vouch for it,
and two or three do not. With 48 at every width, none of 2,500 did.
