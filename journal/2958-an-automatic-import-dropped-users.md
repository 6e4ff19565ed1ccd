# An automatic import dropped users and tokens

**Found by** an independent check of the operator's tools.

**How it showed.** Removed workers had founded without the members ([2500](2500-removed-workers-founded-without-the-members.md)). The members' own import brought the jobs back, but not the users, tokens, shares and deletions since the removal.

**Cause.** It followed the rules for a history that an admin has overruled, which give nobody access.

**Tried.** That import added the users and tokens that only the members know. It leaked, and was undone ([2971](2971-an-automatic-import-revived-access.md)). The users come back without access, as in [2959](2959-an-imported-job-could-have-no-owner.md).

**Left.** Tokens. Also shares and deletions, which were not attempted: the cluster has served those jobs meanwhile, and an import ends none that it has.

**Tests.** The expected failures `Imports.IsExpectedToFailToBringBack*`.
