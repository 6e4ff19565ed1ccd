# Tokens that cost no read, and outlive the voters

**Problem.** Every request needs a token, and three things that hold today had to go on holding: a request costs etcd nothing at 1,000
workers; a worker without a quorum shows jobs as paused, and never says "no such job" or "not allowed" to a good client; and after all voters are
lost an operator can still run `recover`, which now needs an admin.

**Options.** None of the others was built; these are the reasons.

| design | why not |
|---|---|
| read the token from etcd for each request | a full-size upload is over 10,000 parts; nothing works without a quorum |
| a lease on the copy, renewed by a read when a request comes | during an upload all workers get requests, so a 2 s lease is 500 transactions a second at 1,000 workers |
| signed tokens | revocation needs the same list anyway, and the signing key would be on every node |
| refuse everything once the copy is some seconds old | `paused` and `farsolve cluster` would stop just when they are needed |

**Chosen.** All users are one value in etcd. Its version sits among the keys that every worker's look reads already, so a worker knows for
free whether its copy is current. A change is also sent to every worker, and returns when most have it on disk. The higher version always wins, also over
a rebuilt etcd, and `recover` skips 2²⁴ versions so that a disk that it did without can never win later.

The client makes the token and sends its digest. That makes the request safe to repeat, and keeps real randomness out of the code that the simulation runs.

The first admin's digest is in the nodes' files rather than in etcd. So there is no founding write to race for, and a lost token has a remedy.

**Holes found by thinking through faults**, each with a test in `tests/unit/node/users_test.cpp` or `tests/cluster/test_users.py`:
- A worker that was paused believes for a moment that it has a quorum. So it authenticates only on a look that is at most 5 s old, or after a failed one.
- A worker without a quorum could accept a revoked token, and get the request's body only after the heal. So it refuses all but GET at once.
- A worker that missed a new token would call it unknown. So unknown needs a quorum's word, and all who wait share one reading.
- Shares live in the job, and a job's record in the store is written once for each state. A recovery would have brought back a withdrawn share, so records have none.
