# A token in another spelling reached the audit log

**Found by** reading the fix of [0851](0851-a-token-in-the-audit-log.md).

**How it showed.** A token in a path was logged if it was escaped twice, in capitals, or without its `fs_`. One that is escaped once was hidden, since the log has the decoded path.

**Cause.** Only `fs_` marked a token.

**Fix.** `FS_` and `fs%5F` do too. And in the place of a token's id, anything of 40 characters or more is hidden, whatever its encoding.

**Test.** `AuditLog.KeepsNoTokenInAnotherSpelling`, which fails without the fix.

**Cost.** None. Elsewhere, 64 bare hex digits stay, since they may be a job's id.

An independent tester of the clients found the same meanwhile, and a token that is pasted twice. That case holds.

A second found `Fs_` and `FS%255F`. The prefix now counts in any case, and the test has those too.
