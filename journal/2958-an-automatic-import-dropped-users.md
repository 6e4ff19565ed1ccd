# An automatic import dropped users and tokens

**Found by** an independent check of the operator's tools.

**How it showed.** Removed workers had founded without the members ([2500](2500-removed-workers-founded-without-the-members.md)). The members' own import brought the jobs back, but not the users, tokens, shares and deletions since the removal.

**Cause.** It followed the rules for a history that an admin has overruled, which give nobody access.

**Fix.** That import now adds the users and tokens that only the members know (`imported_users.hpp`). It adds none that is revoked, none of a removed user, none to a namesake, and none during a doubt.

**Left.** Shares and deletions, which were not attempted. The cluster has served those jobs meanwhile, and an import ends none that it has. A user all of whose earlier tokens were replaced cannot be told from a namesake, and needs a new one.

**Tests.** `Imports.ThatNobodyOrderedBringBack*`, and the expected failure `Imports.IsExpectedToFailToBringBack*`.

**Cost.** One more call to each imported worker.
