# Voters vouch for each other's disks

**Problem.** A voter that has forgotten what it acknowledged can elect a leader without committed writes.
Its disk cannot say so: an emptied one looks like a first start, and a rolled-back one like a restart.

**Options.** Only the last was built.
- Ask etcd on the other voters. After a power loss everywhere there is no quorum to ask, and that is when
  an old disk does harm.
- Replace every voter that restarts. The same hole, and each restart lowers the number of votes.
- Let the supervisors gossip on a port of their own, with or without etcd.

**Choice.** Each supervisor saves a rising tick twice a second and only then tells the others. It starts etcd
once a majority has answered and none knows a later tick. A cluster is founded only when every voter says it is
blank, and it is named by the random ids of those disks, so a disk emptied later is not a founder. A majority
would not do: five wiped voters that cannot reach the other three would found a second cluster.

etcd refuses new members while any voter is unreachable, so wiped voters would block each other.
`--strict-reconfig-check=false` lifts that. It is safe here because a voter removes only its own dead
predecessor or a stuck learner, and adds only a learner.

**Measured,** eight voters on loopback under a writing client. 33 rounds of one to three voters wiped,
rolled back by 2 s, killed or paused; in 14 of them all eight were then killed as well, 0 to 3 s into the
repair. Every time exactly the wiped and rolled-back voters got new member ids, within 7.8 s.

**What failed.**
- A first start took 6.7 s. Each new etcd asks its peers whether it has run before, and waits a second on
  each that is still asking. With a head start for the first voter it takes 1.2 to 2.0 s.
- A wiped voter did not rejoin while two others were frozen. Its stack showed etcd asking each member for its
  version with no time limit. It rejoined 1.0 s after they woke. This remains, and docs/control.md says so.

**After a disaster** the workers play the same part for etcd as a whole: each disk remembers the id of its
etcd, and a worker that meets another id holds all collection and new ids. A flag for the operator was the
alternative, but forgetting it once would collect every acknowledged input.
