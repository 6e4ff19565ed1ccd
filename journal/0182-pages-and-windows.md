# Where a byte's time goes: fresh pages and new connections

**Profile.** `dam`, n = 24,000, d = 512, on 16 pinned workers; CPU-seconds of one worker from start-up to the end of the
factorisation, upload included. Of 8.9 s, products and panels took 3.0, page faults 1.1, sending 0.85, receiving 0.55,
writing to the store 0.7 and checksums 0.5. The factorisation alone lasted 11 s, so the cores mostly wait.

## The buffer pool
It reused a buffer only for one of the same size class, but pieces shrink at every step. We recorded five workers'
allocations at n = 18,000, 3,322 MiB each, and replayed them. MiB of fresh pages:

| idle pages kept | size classes | cut and joined, smallest evicted | the same, oldest evicted | with no fragments |
|---|---|---|---|---|
| 64 MiB | 487 | 236 | 243 | 195 |
| 128 MiB | 449 | 212 | 212 | 189 |

So idle regions are now cut and joined. The pool keeps 64 MiB, or a sixteenth of what is in use, since a panel of a
full-size job is larger than the 36 MiB that it used to accept.

**The gain is small** at n = 24,000, one run each: page faults on the network's thread fell from 0.40 to 0.25 s a worker,
those on other threads rose from 0.81 to 0.90, and the factorisation took 10.70 and 10.69 s. Nothing was measured at full size.

## The receive window
That so steady a time did not follow the CPU's pointed at the links. In a timeline, a proposal of 1 MiB took up to 100 ms
between sites. A different worker decides each step, so many connections are new, and autotuning opens a new one's window
slowly. `transport_bench bursts`, 25 ms, one run; milliseconds for each of a connection's first calls of 1 MiB:

| | first | second | third | fifth |
|---|---|---|---|---|
| BBR | 213 | 52 | 42 | 38 |
| **BBR, receive buffer forced** | 138 | 36 | 37 | 37 |
| CUBIC | 213 | 55 | 33 | 32 |
| CUBIC, receive buffer forced | 135 | 32 | 32 | 32 |

Seconds to factor on 16 pinned workers with d = 512, one run each, while other work ran on the machine:

| | before | **buffer forced** | and CUBIC |
|---|---|---|---|
| `dam`, n = 16,000 | 6.72 | 5.43 | 4.65 |
| `random`, n = 24,000, FP64 | 23.56 | 21.93 | 23.69 |

The forced buffer gains in both. CUBIC gains where the steps' latency is all, probably because BBR paces a burst, and it
lost with more traffic. It has not met a link that loses packets either. So BBR stays; CUBIC is in commit cda354e.

The first call still pays for two handshakes. Opening a piece's connection when it is asked for, not when it is ready,
would hide one. That is not built.

**Not tried.** `MSG_ZEROCOPY`: Linux copies anyway what it delivers locally or through a TUN device, which is how both the
local cluster and the separate machines are linked. On those machines a worker's whole system time was 5 s of a 93 s solve.
