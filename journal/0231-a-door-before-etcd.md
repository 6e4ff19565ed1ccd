# A door before etcd, and a bound on strangers

**Problem.** etcd 3.4 can demand certificates itself. But it speaks nothing later than TLS 1.2, and has no setting that bounds the number of connections
that never finish a handshake, or their time. We did not build or attack that design.

**Choice.** etcd listens on two Unix sockets, and its supervisor stands at its ports with the same `Entrance` as a worker. etcd still dials its peers itself, with TLS 1.2.
- The ports are open only while etcd runs. Otherwise every worker would shake hands with a voter that has nothing behind it, twice a second.
- The sockets are beside the data folder, not in it: tools that copy a folder trip over them.

**Its price.** Percent of a core for all eight voters of an idle cluster of eight workers. The three clusters ran side by side on a busy Xeon, for two windows of 20 s.

| | supervisors | etcd |
|---|---|---|
| no door, in the clear (f348501) | 4.8, 4.9 | 19.5, 18.7 |
| door, in the clear (2cfbcbd) | 8.5, 8.1 | 18.0, 18.0 |
| door and TLS (2cfbcbd) | 13.3, 13.7 | 21.5, 20.9 |

That is 1.4% of a core more for each voter. It has not been measured with 1,000 workers.

**Who is pushed out.** Refusing newcomers when 2,048 are waiting would let a stranger lock a port. Dropping the oldest would hit the real peer whose first packets take
seconds. So the host with the most waiting loses its oldest. 3,000 silent connections took a worker from 54 to 140 MB, and 3,000 that stopped in mid-handshake to 182 MB.

**One file for a node.** Its key is inside its configuration, so there is one thing to copy and one mode to get right, and systemd can lend it to a user who cannot read `/etc/farsolve`.
`init` keeps no other state: a second run reads the nodes' files, so the order of the inventory cannot rename a node.
