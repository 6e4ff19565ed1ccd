# A revoked admin could order a recovery

**Found by** reading ([2100](2100-a-forced-recovery-revived-access.md)).

**How it showed.** While the cluster waited for most workers, a revoked admin's token was admitted to `recover`, though the voters' database had the revocation.

**Cause.** Without a generation, only the live workers' copies were asked.

**Fix.** The voters are asked too.

**Left, with no fix possible.** If the voters' disks are lost too, all that is left is the same whether the absent workers revoked this token or another. Refusing it would refuse every admin.

**Tests.** `ReturningWorkers.TakeNoOrdersFromAnAdmin*`, and the expected failure `IsExpectedToFailToRefuseAnAdmin*`.

**Cost.** One read in 3 s, during such a wait.
