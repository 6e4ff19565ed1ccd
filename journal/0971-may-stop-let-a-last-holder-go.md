# `may-stop` let the last holder of a result go if it was down

Found by an independent tester.

**How it showed.** Of four workers, two had x. One got a new disk, and the other was stopped before repair had run. `may-stop` for that one said yes at once,
while `farsolve cluster` showed an unreadable block. Its disk was replaced, and x was lost. Two of four are more than the covered faults, but x was intact until that yes.

**Cause.** Named workers that were down were left out, and if none was left, the store was not asked.

**Fix.** Whenever a worker is named, the count must be complete and no block unreadable. The objection says what to do: start the worker with its disk, or, if that is lost for good,
start it with an empty one or remove it. Neither needs `may-stop`. A named worker that returns during the question is judged as live, since the count may include its disk.

The rule of the minority is still not applied if all the named workers are down. Their stop takes nothing from new jobs, and the rule would forbid new disks just when most are needed.
Nor can `may-stop` see which caches a worker holds while it is down.

**Tests.** The three of `ALastHolderThatIsDown` fail without the fix.

**Cost.** Naming a worker that is down waits for the store's count. While blocks are unreadable, that also holds up a voter that is named with it, until the worker is started or removed.
