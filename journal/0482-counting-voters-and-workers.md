# Two more places that counted only those who were there

**Two sites acknowledged a job.** In the storm of seed 80517, a submission was accepted during a split of two sites against two, which broke `resumes.accepted`.
A wiped voter was being replaced, so etcd had seven members, and four of them are a majority. The rule of three sites rested on a view of the voters that is seconds old.
With eight members that does no harm, because etcd itself refuses.

- *Keep the wiped voter's seat.* etcd cannot add a member in place of one that it still counts.
- **Before a job's acknowledgement or ending goes on record, voters of a majority of the sites must answer a probe that was sent just now.** It runs beside
  the record's own put, which crosses sites anyway.

The write to etcd may still take effect, as that of any command that exits 3 may. `minority_test.cpp` has the case.

**A revoked token could come back.** A change of the accounts returned once most *live* workers had it: the mistake of [0400](0400-parity-for-all-workers.md).
With 3 of 8 live, two disks sufficed, and losing those with the voters undid the change. It now takes one more than a minority of all. With fewer, the change
still takes effect, since a revocation must not wait, but the command exits 3 and says so. At first that was untrue of users who revoke their own tokens: the client's
retry found the token gone, and took a shortcut to success.

**The storm of seed 90401 was the audit's own mistake.** Its ambush for a refining job read the admin's list, which has the other users' jobs too, and
then asked for one of them. That put a stranger's job into the admin's history.
