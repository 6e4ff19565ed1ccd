# One upgraded worker shut the others out

**Found by** an independent check of upgrades.

**How it showed.** After a return to copies, a worker of the new release raised the restored etcd's format.

**Cause.** It went only by the silence of the earlier workers.

**Fix.** It also needs the key that only this release's voters write.

**Tests.** `SolvedJob.IsServedFromAnEarlierFormat*`.

**Cost.** None.
