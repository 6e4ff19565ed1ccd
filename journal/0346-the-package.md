# A Debian package, and one unit for both kinds of node

Written after the fact, from the package and its tests. No option was timed.

**Problem.** [The bundle](0072-bundle.md) starts anywhere, but nothing restarts its nodes, confines them or tunes TCP, and a node's file holds its key.

**Choices.**

- *CPack, and not a `debian/` tree.* The build that is tested is the one that is packed, and the list of libraries comes from the binaries.
- *One template unit*, named for the node's file, since a machine may run a worker and a voter.
- *The key stays root's.* systemd lends the node a copy of its file, so the node's own user cannot change it.
- *Restart without limit.* A worker that hangs ends itself, and the cluster expects it back. The price is that a node with a bad file
  also tries again every 2 s.
- *Installing restarts nothing.* An upgrade of all machines at once would otherwise end the quorum. Nodes [take turns](0293-when-the-next-node-may-go.md).
- *A purge leaves the data*, which may be a job's last copy.

**Not shown.** The tests unpack the package, run its nodes and have `systemd-analyze` judge the unit. The unit has never run under a live systemd.
