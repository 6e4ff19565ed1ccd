# The seed of a new cluster

**Problem.** [A new etcd cluster](1011-a-member-lives-as-long-as-its-process.md) could begin empty, since the workers have every record that matters. But every running job would lose its pivots at each power cut,
and data format 2 kept shares in etcd alone.

**Options.** Only the last was built.
- `--force-new-cluster`. It keeps the cluster's id, and calls the old peers while it replays its log.
- Copy the keys. The queue's order is in their revisions, and workers would have to be kept out until the copy is whole.
- Copy the file to every founder, and run `etcdctl snapshot restore` with the new token. The cluster is whole from its first moment. Voters now need `etcdctl`.

**Damage.** Workers notice a flipped bit because voters disagree. In a seed it would be everybody's. So each founder opens a copy of its database in an etcd of its own, and sums all entries at each revision at which any of them ends.
Where sums differ, only those of at least half of all the voters count. If none is left, the cluster begins empty. The first version let databases that had lost one vote take part in the next:
two damaged ones then outvoted the only sound one that was as fresh. A database that nobody can confirm or contradict is taken.

**A wrong guess.** The file alone seemed fresh enough, since etcd saves it every 100 ms. But a client may have seen a checkpoint from those 100 ms, and the audit rightly demands that none goes back after all nodes are killed.
- Saving the file at each commit would add two syncs to each, and to each entry that a learner replays. It was not measured.
- Instead the transactions that only the log has are replayed into the private copy. That includes those not yet marked as committed, since etcd writes that mark only with the next entry.
  No call tells how far a file has got, so `log_tail.cpp` looks that one key up itself. If that fails, the file is used as it is.

In `OldDatabases`, a kill straight after 21 commits left none of them in the file, and the replay finds all.

**Not measured:** a database of more than a few megabytes.
