# Tokens that expire, and workers under Slurm

These choices were reasoned, and only the chosen ones were built.

**Expiry** is a time in the token's record, by the cluster's clock. Older records have none, which is never.
Workers may hold old copies of the accounts, and each way to take a right away has needed a counter that outlives such copies. So a renewal can only lengthen: an old copy is then never more lenient.
To shorten a token's life, add another and revoke it. A worker that finds a token expired asks the voters before it says so, since it may have been renewed.
Only an admin renews, or a stolen token would renew itself. The dashboard has no session but the token.

**Slurm** warns a batch script with a signal. The script then runs the runbook's steps: `drain --wait`, stop, `remove`.
A worker that drains itself would need no admin's token on a batch host. But it cannot remove itself once it is down, and each one that is left would use up some of the minority that may fail.
The test sends the signal itself. No real Slurm was run. In one more run, a worker came and went twice beside 22 checked solves, and left in 12 and 19 s.
