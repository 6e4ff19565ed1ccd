# Every copy of a cache passed for a spare

**Found by** an independent test of caches through outages.

**How it showed.** A load case in an outage gave some parts a third copy. Their homes were lost later, and repair saw two copies and was content. When the disks were half full, both holders dropped theirs, and `status` still said `stored`.

**Cause.** A piece was spare by its own label alone. The same rule dropped the copies and fragments of a part whose home was down, or not yet repaired.

| option | why |
|---|---|
| Have repair give each such part a home | It mends this history, but eviction can come before repair |
| **Look before erasing** | It holds whatever the history was |

**Fix.** Before a disk evicts a cache's spares it takes an inventory, and keeps its pieces of each block whose home copy it has not seen on a worker that stays. It looks again later. Factors can be computed again, and are exempt.
A spare that is written again as a home now becomes one; it used to keep its label.

**Test.** `Collection.KeepsWhatStandsInForAHomeThatIsAwayAndEvictsItWhenThatIsBack`, which ends with empty disks.

**Cost.** One inventory by each worker for each cache that loses its spares, beside the question to the voters. That is quadratic in the workers, and was not timed on a large cluster. A block without a home keeps all its pieces until the cache goes.
