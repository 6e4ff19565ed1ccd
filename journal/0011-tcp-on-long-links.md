# Bursts and cuts on long links

**Problem.** A step sends 1 to 32 MB and then falls silent, over 25 to 125 ms. By default Linux caps a
send buffer at 4 MiB, and CUBIC starts slowly again after each silence.

**Options.** `transport_bench bursts`: 2 Gbit/s, the kernel's default limits, one connection. Milliseconds
for a call after 1 s of quiet (the fifth of five), and a steady stream. Packets were 60,000 bytes, which
flatters slow start.

| | round trip | 1 MiB | 8 MiB | 32 MiB | stream, MB/s |
|---|---|---|---|---|---|
| BBR, autotuned buffer | 25 ms | 38 | 89 | 317 | 119 |
| | 125 ms | 187 | 413 | 1,356 | 27 |
| CUBIC, buffer forced to 64 MiB | 25 ms | 57 | 124 | 183 | 242 |
| | 125 ms | 274 | 509 | 506 | 235 |
| **BBR, buffer forced to 64 MiB** | 25 ms | 35 | 60 | 161 | 245 |
| | 125 ms | 187 | 194 | 260 | 232 |

**Choice.** The last. Forcing needs CAP_NET_ADMIN; without it we leave autotuning on, and an operator
gets the same by raising `net.ipv4.tcp_wmem` (236 MB/s at 125 ms). `TCP_NOTSENT_LOWAT` keeps the large
buffer from filling with copies of what is still queued; it changed no timing.

**What it costs.** BBR takes about a third more CPU a byte on loopback (entry 0010). With
`tcp_slow_start_after_idle = 0`, CUBIC was as quick or quicker (160 ms for 8 MiB at 125 ms), so it is worth
trying on real one-core nodes. A connection's first MiB takes eight round trips either way, so idle
connections are kept for five minutes.

**Wrong guess.** We first forced 32 MiB, the bandwidth-delay product. That gave 171 MB/s at 125 ms, worse
than not forcing on a tuned kernel.

**Cuts.** The kernel's retransmissions back off, so a connection sleeps on after a partition has healed.
We give one up after 8 s without an acknowledgement, and try each connect twice for 6 s. A paused
process's kernel still acknowledges, so a 2 s pause breaks nothing. `transport_bench cuts`, 40 ms, one run:

| cut for, s | 2 | 4 | 9 | 12 | 16 |
|---|---|---|---|---|---|
| through again after healing, s | 2.2 | 4.2 | 0.8 | 1.1 | 3.2 |
