# Keys in etcd had no checksum

**Found by** independent checks of the voters ([2107](2107-values-in-etcd-had-no-checksum.md)).

**How it showed.** A flipped bit in a key, a plain number or a value of an earlier format passed, if no second database was left to compare.

**Cause.** Only `encode()` adds a checksum, and it does not know the key.

**Fix.** etcd's log has checksums. Each voter keeps a checksum of every entry as of some file of that log, and renews them when a new file begins (`entry_sums.hpp`). It offers no database with an entry that is neither among those nor put by the log since. If the log has a gap, nothing is concluded.
A checksum of the key inside each value was considered. It would miss stored values, and change what every reader sees.

**Limits.** A database that no voter of this release has run on has no sums. Nor do they show damage that brings back an entry of the last few minutes, as in the mark of an erasure; for that the founding's comparison with the records remains.
A checkpoint can still go back if the voters that have it start over 20 s late: founders cannot tell them from voters that are gone, and must then go on. That is `Supervisors.IsExpectedToFailToWait*`.

**Tests.** `OldDatabases.WithADamagedKeyOrPlainValue*`.

**Cost.** Each voter reads its database once for each 64 MB of log, at a fifth of full speed. Not timed.
