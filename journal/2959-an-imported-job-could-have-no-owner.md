# An imported job could have no owner

**Found by** an independent check of the operator's tools.

**How it showed.** After an import, the runbook's `user add` was exit 4 for each user who had a job, and `token add` knew no such user.

**Cause.** The import dropped its users, and a name that a job knows is never given again.

**Fix.** It enters them with their quotas, but without tokens or rights, unless either side has removed them. An admin then adds a token.

**Test.** `Imports.LeaveTheirUsersWithoutAccess*`.

**Cost.** One more call to each imported worker. Users that an earlier import has dropped stay so.
