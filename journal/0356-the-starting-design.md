# The starting design, and what became of it

**Problem.** Beating a solver that pivots across sites proves little. The real rival is HPL with each panel inside one site. Before building a
service, we timed a throwaway factorisation against it, with rows dealt across sites and columns across a site's workers. It had no disk,
no triangular solve, no check and no TLS. Seconds, for four sites 25 to 40 ms apart and one core a process, on shared machines:

| | one machine, 16 cores, n = 32,000 | 16 machines, n = 32,000 | 64 machines, n = 64,000 |
|---|---|---|---|
| HPL | 58 to 70 | 112 to 118 | 331 |
| the prototype, FP64 | 48 to 51 | 51 to 58 | 122 |
| the prototype, FP32 | 21 | 27 to 29 | 65 |
| the arithmetic alone, in FP64 | 24 to 32 | 25 | 51 |

That settled the layout, and that a job begins in low precision and is refined. These were weighed, not timed:

- **No MPI, and no task runtime above it.** One dead rank ends the job, and here crashes are routine.
- **etcd, and no consensus of our own.** Debian ships it. Its version 3.4 can give stale reads and revoke live leases after a pause, by its
  changelog, so every decision that matters is a write with a condition.
- **A table says where each tile is,** where HPL has a fixed grid. Any number of workers, uneven sites and a lost worker then need no special case.
- **Replay, not a copy of the matrix, is the checkpoint.** A row's state follows from its input and the pivots so far.

**What measurement overturned.**

| planned | built | why |
|---|---|---|
| gRPC between nodes | plain TCP; gRPC only for etcd | [0010](0010-tcp-against-grpc.md) |
| a log of the winners' rows, on disk at each site | only their ids, in etcd | [0003](0003-the-log-is-only-ids.md) |
| leases as hints of who is alive | counted silences, and then a ring of watchers | [0050](0050-heartbeats-without-leases.md), [0200](0200-a-ring-of-hails.md) |
| OpenBLAS and oneDNN for the products | our own kernels | [0180](0180-own-products.md) |
| a replay may round otherwise, and refinement mends that | a replay agrees to the last bit | [0163](0163-replays-to-the-last-bit.md), [0300](0300-one-rounding.md) |
| a second holder for critical tiles, against stragglers | winners retired ahead, and loans | [0160](0160-winners-ahead.md), [0162](0162-loans.md) |

**What the prototype foretold, and we did not cure.** With every process pausing 2 s in 30 it took 81 s in place of 49, and still 71 with a look-ahead of 32
steps. Pauses remain [what costs the largest job most](0192-the-second-250000.md).
