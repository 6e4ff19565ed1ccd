# A thousand workers

**What grew with the square of the cluster**, found by reading:
- Each client that uploads a share asked which parts were stored, and each such question surveys every worker. Shares under 1/32 of
  the matrix no longer ask. The price is that a repeated share is sent again.
- A part's 256 pieces started at a random place in the ring, so a few parts made their home talk to everyone. They now surround the
  home. Fixed groups of 256 would load 300 workers unevenly, and a narrower code would lower the tolerance.
- `local up` compared every worker's view with every node, pair by pair.

**Connections** closed after 300 s, so 64 idle workers still had 246 each, 55 s after a job. The limit is now 30 s. That alone was a
mistake: a tournament's roles rotate, so its hops met new connections. A worker now keeps them while it has a part in a job.

**Threads.** gRPC starts one for each core and has no setting for it: 50 a worker here, and so more than Linux's default limit for
1,000. Our program now answers its question for the number of cores itself, which leaves 21.

**Slow first packets** are now in the simulation. Past 256 workers, waiting for a peer that has not been heard of late takes up to
8 s more. With 1,000 simulated workers and first packets delayed by up to 4 s, the upload began after 8.5 s, the job took 104 s with
one worker lost, and no other was marked down or left out. That run took 260 s of processor time, so the suite runs 400.

**On real sockets** the first run passed, but logged 203 connections that timed out, and marked two live workers down. They came
within 5 s of each other, about 15 s after the upload. Our reading is that the upload's idle connections all sent keep-alive probes together
and overflowed the emulated links; we did not capture packets. Past 128 connections a node now probes only its incoming ones, every 12 to 25 s.

The second run did not finish its job in five minutes. Another benchmark had taken the machine to a load average of 550, the voters lost their
quorum, and 769,000 connections timed out. We blamed the load, wrongly: a third run
without that benchmark collapsed too. Three workers stopped answering 15 s into the job, and 619,000 connections then timed out. **The cause
is not known, and the change to the probes did not cure it.** Since the first run, that change, keeping connections during a job, preparing all
workers at once and a forced receive buffer had all come in. With 256 workers, and without the kept connections, the same job passed.

**The two seeds of [0080](0080-simulation.md) that did not finish** were slow, not stuck. Their budgets make them save 834 and 1,295
snapshots of a few hundred bytes, each to all 256 workers. A profile showed that work spread over the simulator, and a put counting its
whole cover again at every arrival, which it no longer does. They now pass in 88 and 170 s of processor time.
