# The audit log's copy was made once

**Found by** an independent check of the audit log.

**How it showed.** An entry was lost to two disks that failed long apart.

**Cause.** Its copy was sent once, with no second try, and only a drain, a removal or `may-stop` made another.

**Fix.** A worker hands its rings to their heirs whenever another has gone or restarted, and after its own restart. It counts as an heir itself, so the entries do not spread. A first copy that is refused goes to the next worker.

**Test.** `AuditHandover.IsCopiedAgainAfterEachDiskThatFails`, and `…AfterAPowerCutThatCostsADisk`.

**Cost.** After each restart every worker sends the heirs what they have not had. On 256 workers that is spread over about a minute and a half, by calculation.
