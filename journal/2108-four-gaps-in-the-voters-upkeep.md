# Four gaps in the voters' upkeep

**Found by** reading ([1012](1012-the-seed-of-a-new-cluster.md)).

**How it showed.** A checkpoint went back if the voters with sound databases started last. An old alarm for space stopped the replay of the log. By etcd's behaviour as we know it, and not reproduced: defragmenting on a short disk ends it, and a name without an address delays each new member by 30 s.

**Cause.** Each step assumed the usual case.

**Fix.** Founders with too few sound databases wait 20 s for the absent. The replay clears alarms first. Defragmenting needs room for two copies. A silent voter whose name has no address is retired before another joins.

**Tests.** `Supervisors.FoundersWithTooFew*`, `ASilentVoter*`, `OldDatabases.HaveTheCommitsAfterAnAlarm*`, `DatabaseSpace.AFileIsRewrittenOnly*`.

**Cost.** Up to 20 s, when half of the voters are damaged or absent.
