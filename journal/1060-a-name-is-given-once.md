# A name is given once

**Problem.** Jobs (`OWNER/ID`), shares, quotas and logs know a user only by name. A newcomer with a removed user's name fetched that user's x.
`user add` did the same for a user whose tokens had all been revoked, whom it took for an attempt that was cut short.

| option | verdict |
|---|---|
| delete the jobs and shares with the user | loses results, and is many writes that a fault can cut short |
| a hidden serial number beside each name | changes every id, key and record, and `ann/bridge` would name two jobs |
| refuse a name while some job mentions it | a worker that has not yet heard of the removal can create that job later |
| **record the name in the same write that removes the user** | chosen: one value, as for revoked tokens |

A user who never had a token was nobody, so that name is not recorded. Names that were removed before format 3 are in no list, so adding a user also reads the job table for jobs of that name or shared with it.

**Cost.** Somebody who returns needs a new name. Former names count towards the accounts' 256 KiB. A user whose tokens were all revoked before format 3, and who was not removed, still looks like an unfinished `user add`.
