# gRPC's resolver: a worker that spins, and a voter that stays out

**Problem.** [The audit](../tests/audit/README.md) on separate machines found two faults at `9cce97a` that no local storm had. Neither gave a wrong answer or lost a job.

1. Twice, while voters were out of reach, a thread of one worker began to spin in system calls, and that worker stayed useless until it was restarted.
2. A wiped or rolled-back voter said that the others had no leader, for up to five minutes, while jobs were being solved. Another fault in that time cost the quorum.

**How we knew.** There was no stack of the first. A trace of the second showed questions to a DNS server that was not there. The machines have names, from `/etc/hosts`;
every local cluster uses addresses. gRPC looks names up with c-ares and not with the system, and we dial afresh after every silent call.

| reproduced with names in `/etc/hosts`, and no DNS server | c-ares | the system's resolver |
|---|---|---|
| a wiped voter votes again after | not in the 20 s that we watched | 0.6 s |
| calls that ended, of 3,000 to new addresses, while another thread opened sockets | none in 15 s | all within 10 s |

The first row's new run also had the longer probe. In the second, the thread of completions stood in `IsFdStillReadableLocked`, asking for ever how much a descriptor had to read.
It held one of the other thread's bytes: c-ares had closed its socket, and the number had been reused. That matches the second worker, whose API lived. In the first the
event loop itself stopped; it runs gRPC's pending work whenever it starts a call, so we take that for the same cause, without proof.

The voter's probe for the leader had 1.5 s. We infer that a lookup used that up, so the call timed out, its connection was dropped, and the next probe began again. Workers allow 4.5 s, and so got through.

**Options.**
- *Look the name up ourselves, and give gRPC the address.* It needs the certificate's name passed apart, and our own refreshing.
- *Tell operators to use addresses.* `farsolve init` takes names, as it should.
- **`GRPC_DNS_RESOLVER=native`,** set before `main`, and a probe that outlasts the 4 s that a connection may take. One resolver now serves the whole node.

`tests/cluster/test_host_names.py` wipes a voter where DNS is silent, and fails if anybody asks DNS at all. With the old program that cluster never even served.

**Wrong guesses.** That rejoining voters asked only each other: a lone one fails too. And that these were two bugs.

**Left.** Nothing restarts a worker whose event loop has stopped. The others count it as down, and jobs go on without it. Every earlier run on separate machines had this resolver.
