# A checkpoint on voters that start late

**Found by** an independent check of the voters ([2501](2501-keys-in-etcd-had-no-checksum.md)). It stays open.

**How it shows.** After a power cut five of eight voters start: two with damaged databases, and three that lag. The three that have the last checkpoint start a minute later, and the cluster has been founded without it.

**Why no wait mends it.** Take a second history, in which those three are destroyed in the power cut. The five have the same disks, and hear the same, for as long as the three stay away.
In the second history they must found with no operator, say after a time T. So they do in the first, if the three are later than T. A longer patience only moves the limit, and lengthens every such outage.
By then five of eight voters are down or damaged at once, which is more than a covered fault.

**Tried.** The founders were made to wait without limit whenever too few of their databases are sound. The checkpoint was then kept, but two fault tests found no cluster in their time:
`Supervisors.AfterAPowerCutFourWait*`, which is that second history, and `Storms.*` with three voters. Both demand that any majority comes back by itself, so this was not kept.

**Not tried.** The argument holds while only the voters have the checkpoint. It could be saved on a majority of the workers before it is shown, as a job's record is. That adds a round of writes between sites to every step, and a job's log would have to be restored from the store.

**Test.** The expected failure `Supervisors.IsExpectedToFailToWait*`. No job and no answer is lost, only work.
