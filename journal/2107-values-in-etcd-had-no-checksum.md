# Values in etcd had no checksum

**Found by** independent checks of the voters, and the fuzzer ([1811](1811-a-corrupt-record-stopped-a-worker.md)).

**How it showed.** One flipped bit in the only database changed a label, a group, a charge or a share, or stopped the cluster.

**Cause.** A founding can compare only what the workers' records have.

**Fix.** Data format 4 lets `encode()` put a checksum into each value, and the pivots' log has one too. A voter offers no database with a bad value, and a founding drops such a table. We read the control plane's assertions, and found none that a value alone can break; the fuzzer's abort remains unreproduced. The fuzzer strips the checksum, so it reaches as far as before.

**Left.** Keys, a few plain numbers, and values that an earlier format wrote have none.

**Tests.** `LostKnowledge.DamageToAJob*`, `OldDatabases.WithOneDamagedValue*`.

**Cost.** Up to 13 bytes for each value. It was not timed.
