# Heartbeats are writes, and silence is counted by whoever watches

**Problem.** Workers must be marked down in about 6 s and the coordinator replaced in about 3.5 s, but
never because of a 2 s pause or an election in etcd, which itself takes 3 to 4 s. etcd 3.4's changelog
says that a stalled ex-leader can revoke live leases and that watches can drop events.

**Options.** Only the last was built and timed.
- Leases and watches. Cheapest for etcd, but every expiry would need a second opinion anyway.
- Heartbeats to the coordinator. A thousand connections on one worker, and no news while it is replaced.
- One conditional write a second from each worker, which also reads the few keys that everyone needs.

**Choice.** The write. Its success is the quorum view, and it shows every worker the coordinator's own
heartbeat, so any worker can take over and there is no list of candidates to die together. The coordinator
and two workers a site read all heartbeats. Two details carry the weight, and a test fails without each:
- A gap between two looks counts as 1.25 beats at most. Counted in full, an election raises false alarms.
- Each beat is conditioned on the one before. Otherwise a coordinator that can send but not hear keeps its role.

**Measured.** 16 workers, 25 to 40 ms, a busy machine, two runs each, as a polling client saw it:

| fault | seconds |
|---|---|
| coordinator killed, until another has the role | 3.7, 4.1 |
| paused | 4.2, 4.2 |
| its site cut off | 4.2, 7.4 (the length of an election more) |
| its site cut off one way | 4.1, 4.2 |
| from the takeover until it shows as down | 1.4 to 2.4 |
| from its return until it shows as live | 0.6 to 1.7 |
| 2-2 split, until the quorum shows as lost | 5.9, 5.7 |
| from healing until it is back | 3.1, 1.4 |

Idle, on loopback with eight real voters, the workers' control layers sharing 2 and 10 processes:

| workers | writes a second | cores: leader, follower | core of a worker |
|---|---|---|---|
| 16 | 19 | 0.10, 0.05 | 0.5% |
| 1,000 | 1,116 | 1.46, 0.65 | 0.15% |

All 1,000 were listed 1.9 s after starting, and killing etcd's leader marked none down. **That load does not
fit a one-core leader.** Before running so, beat more slowly in a large cluster, or take the reads out of the
write, since every voter executes them. Neither has been tried.

**Wrong guesses.** The client first lapped the voters every 0.1 s while they had no leader, which is up to
80,000 calls a second from 1,000 workers; it now retries five times a second. One completion queue was meant
to keep gRPC to a few threads, yet a process with one client has 49 on a 32-core machine.
