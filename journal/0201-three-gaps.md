# A hang, a bystander, and an empty cluster that is not new

**A worker that answers while its disk or kernel hangs** stalled its job for ever. The coordinator cannot tell it from one that is
waiting for others. The worker can: it knows how long each offloaded call has been running, and whether its thread uses the CPU.
It could exit, but nothing need restart it, and a thread stuck in the kernel does not die. It could report itself in its polls, but
the store, the API and the coordinator's role would each need the same. Instead its event loop waits for the call. That is a pause,
which every layer survives already, and it ends by itself. The limit is 30 s for a blocked call and 300 s for a running one, since
a slow kernel that was taken for hung would be so again in every epoch. Time is counted in ticks, so SIGSTOP is no hang.

**Any worker's fault ended the epoch of every job**, because a crew was everyone who answered the muster. Now, once the input has
been located, those outside the berth that have no tiles and no part to read are let go. Doing it before the plan is made spares
renumbering. The store is still asked on all that answered. A large job's parts are on nearly every worker, so this helps small jobs most.

**A wiped worker took rebuilt voters for a new cluster.** [0152](0152-recovery-hears-everyone.md) found that no timeout can cover
this. What was missing is the cluster's size. With `founding_workers` set to a majority, empty disks found a cluster only when
that many have joined. One of them is then intact, and reports the earlier etcd before it joins. A first start loses nothing but the
wait for half of the workers.

**Recovery sent the whole log to every worker**, 64 at a time. At n = 250,000 that is up to 0.75 MB each, so by calculation 190 MB
through the coordinator's one link. A worker now reports its log's length and fingerprint, and gets only the rest. Not timed.
