# Plain TCP between nodes, not gRPC

**Problem.** On a one-core node, moving 120 MB/s already takes over half of the core that should be
multiplying. A job also sends hundreds of thousands of small messages, and the simulation needs a seam
with no threads behind it.

**Options.** CPU-seconds per GB on loopback, both ends, on a busy shared Xeon. The first two rows were
measured on another occasion, before there was any code, so they compare with each other and only
loosely with the rest.

| | CPU-s per GB |
|---|---|
| bare TCP, earlier | 0.4 (1.2 with TLS) |
| gRPC with ByteBuffer, earlier | 0.8 (2.1 with TLS) |
| bare sockets, 8 MiB writes, CUBIC | 0.66 |
| ours, CUBIC, payloads of 128 KiB, 1 MiB, 8 MiB | 0.69, 0.74, 0.78 |
| bare sockets, 8 MiB writes, BBR | 1.06 |
| ours, BBR, payloads of 128 KiB, 1 MiB, 8 MiB, 32 MiB | 1.14, 0.97, 1.03, 1.05 |

Ours (`transport_bench loopback`) includes the calls' envelopes and a checksum at each end. It also
carries 0.71 million one-way messages a second at 1.3 µs of CPU each, and 133,000 calls a second with 64
in flight. One call at a time costs 114 µs.

**Side by side.** We then built gRPC as a `Network`: one stream of raw ByteBuffers for each peer and priority,
the payload lent without a copy, our checksum, and our socket options set on its connections. TCP under TLS 1.3
is a small Asio `Network` in `bench/net`. All four are in commit 15dff81, as
`transport_bench loopback|uneven tcp|tls|grpc|grpc-tls`. The machine's load was about 200 on 32 cores, so trust
CPU time more than rates. Loopback, both ends, two runs each:

| | TCP | gRPC | TCP, TLS | gRPC, TLS |
|---|---|---|---|---|
| CPU-s per GB, 128 KiB | 0.26, 0.27 | 1.42, 1.52 | 1.51, 1.51 | 3.48, 4.08 |
| CPU-s per GB, 1 MiB | 0.78, 0.78 | 2.02, 2.12 | 2.06, 2.14 | 4.18, 4.50 |
| CPU-s per GB, 16 MiB | 0.93, 0.94 | 1.92, 1.99 | 1.99, 2.43 | 3.34, 3.57 |
| million one-way messages a second | 0.32, 0.70 | 0.09, 0.11 | 0.93, 1.35 | 0.08, 0.12 |
| CPU µs for each | 0.8, 0.9 | 5.1, 6.3 | 0.4, 0.5 | 4.4, 5.8 |
| CPU µs for a lone call | 15, 16 | 78, 90 | 18, 20 | 82, 107 |

The TLS network does less for a small message than ours (no bounded queue, no reconnecting), which is why it
looks cheaper there. Bursts of 40 messages of 1 KiB to 8 MiB, 52 MB on average, over 2 Gbit/s; the median and the
worst of 15, in ms, two runs each:

| | TCP | gRPC | TCP, TLS | gRPC, TLS |
|---|---|---|---|---|
| 25 ms | 358/690, 273/334 | 414/756, 279/355 | 421/687, 322/828 | 602/1164, 534/748 |
| 40 ms | 296/343, 269/335 | 387/832, 277/481 | 327/659, 312/423 | 674/1652, 399/617 |

An urgent call in the midst of a burst took 35 to 81 ms with all four.

**Choice.** TCP. On a link, plain gRPC at its best keeps up with it, but it takes twice the CPU for a byte or more,
and five times for a message, from cores that should be multiplying. TCP with TLS costs what gRPC does without.
gRPC would also bring 53 threads on a large host. It has been removed again.

**The checksum.** TCP's own has 16 bits. GB/s on one core:

| | 128 B | 256 KiB | 32 MiB |
|---|---|---|---|
| ISA-L CRC-64 | 5.5 | 68.5 | 16.2 |
| XXH3, as Debian builds it | 22.9 | 16.6 | 6.1 |

CRC-64 wins where the bytes are, and it chains. It is four times faster in the cache than out of it, so
a frame's checksum comes last and both ends compute it on each 512 KiB as it passes.

**Wrong guess.** Our first figure, 1.0, looked like a fault in our framing. A bare socket cost the same:
it was BBR. Entry 0011 says why we pay for it.
