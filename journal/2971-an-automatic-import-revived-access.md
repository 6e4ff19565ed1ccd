# An automatic import revived access

**Found by** an independent check of [2958](2958-an-automatic-import-dropped-users.md), which caused it.

**How it showed.** While the members were left out, an admin removed a user and revoked a token that only they knew. Both worked once they were back. And a member that had missed a removal came back alone, and with it the removed admin.

**Cause.** Their own import brought tokens. Ending what the cluster does not know leaves no record, and one member spoke for all.

**Fix.** That part of 2958 is undone. Its bug was a refusal, and this one is a leak.

**Left.** Accounts that have never been changed are replaced by the imported ones, as before 2958, so a stale member can still bring a removed user there. Taking only the revocations was considered, and not tried: they may include the founding token, and no admin would be left.

**Tests.** `Imports.ThatNobodyOrderedGiveNobodyAccess`, and the expected failure `Imports.IsExpectedToFailToKeepOutAUser*`.

**Cost.** After such an import an admin gives the later tokens again.
