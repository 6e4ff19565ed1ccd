# One keeper process for a local cluster

**Problem.** Many clusters come and go on one machine at once, and tests get killed. A fault must never hit a
process that merely inherited a node's id, and a crashed cluster must leave nothing in the next one's way.

**Options.** Neither was timed; the choice is about what can go wrong.

1. Each command acts alone, from files of process ids and named namespaces. It needs a start time beside each id,
   a lock on address ranges, and a sweep that has to guess which leftovers are dead. Where process 1 does not
   reap, killed nodes stay as zombies. The user-space links need a long-lived process anyway.
2. That process is also the nodes' parent, and commands ask it over a socket.

**Choice.** The second, as the kernel then does the bookkeeping. A child's id is not reused until its parent
reaps it. Nameless namespaces vanish with their last user, nodes get SIGKILL when their parent dies, and an
abstract socket claims the address range until its owner ends. Only empty cgroups can outlast a crash, and the
next capped cluster removes them.

The price is that the keeper's death ends the whole cluster. Its data stays, and `up` brings it back. For that,
addresses between nodes are the same in every cluster (they exist only inside the namespaces), so etcd's record
of its peers stays true even if the cluster returns in another slot.
