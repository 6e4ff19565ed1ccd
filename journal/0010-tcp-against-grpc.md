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

**Choice.** TCP. Ours costs between 0.9 and 1.2 times what a bare socket did in the same quarter of an hour,
where gRPC had cost twice. gRPC was not run again beside it. It would also bring 53 threads on a large
host, and a copy of each payload into aligned memory, which we read in place.

**The checksum.** TCP's own has 16 bits. GB/s on one core:

| | 128 B | 256 KiB | 32 MiB |
|---|---|---|---|
| ISA-L CRC-64 | 5.5 | 68.5 | 16.2 |
| XXH3, as Debian builds it | 22.9 | 16.6 | 6.1 |

CRC-64 wins where the bytes are, and it chains. It is four times faster in the cache than out of it, so
a frame's checksum comes last and both ends compute it on each 512 KiB as it passes.

**Wrong guess.** Our first figure, 1.0, looked like a fault in our framing. A bare socket cost the same:
it was BBR. Entry 0011 says why we pay for it.
