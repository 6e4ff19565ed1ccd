# A cluster that grows into a crowd

**Problem.** [0203](0203-a-crowd-at-the-voters.md) made workers spare the voters once there are over 160, in two places. The membership judged by the larger of the roster and the
planned size. The etcd client judged by the planned size alone, which a node's file fixes. So workers whose files date from a small cluster kept their quick retries for ever.

**Measured** in the simulated world, with 256 workers whose files plan for 18, and all voters paused: 10,123 calls in 20 s. A cluster that was planned at that size is held to under 5,120.

**Now** the membership is the only judge, and tells the client before each look. The grown cluster passes the same test. The client's branches became a table of three policies, with the old values.
There are three and not two, since in a crowd a worker that has just had a prompt answer still hedges early.

The change was not run on machines. For a cluster of its planned size nothing differs.
