# A byte's way through a worker

**Problem.** Taking A in cost the workers 4.3 CPU-seconds a GB, and 15 by pieces. One thread read all of a worker's HTTP connections, and its loop moved all bytes between workers.

**The roofline,** in s a GB on this processor, from loops that do nothing else:

| at the home | | for the second copy | |
|---|---|---|---|
| out of the socket; AES-GCM | 0.10; 0.05 | out of the page cache | 0.06 |
| checksum and finiteness | 0.04 | AES-GCM, twice | 0.10 |
| SHA-256: alone; two to nine together | 0.58; 0.37 | into and out of the socket, estimated | 0.25 |
| into the page cache: pages in use before; fresh ones | 0.30; 1.1 to 1.7 | four checksums; a direct write | 0.09; 0.02 |

That is 1.4 to 1.6 with pages that the machine has used before, and 2.2 to 3.0 with fresh ones, which a hypervisor must provide first. The aim was 1.6.

**Measured.** A sender that only sends, to workers with `threads = 1` unless said, on 32 quiet cores. Three alternating runs of `24f04b1d` and `29ea8950`, which also has
[one copy](1240-the-solve-starts-on-one-copy.md) and [the scales](1361-scales-as-parts-arrive.md). The last rows have two runs of the later commit: the third hung as its cluster started,
probably on what a timed-out run had left behind. CPU time is all that the workers used meanwhile, their idling included.

| | before | after |
|---|---|---|
| parts, 8 workers: GB/s | 0.73 to 0.98 | 1.50 to 2.46 |
| s a GB until the last reply | 5.6 to 7.7 | 3.1 to 3.3 |
| **and until both copies are stored** | 5.6 to 7.7 | **5.5 to 5.9** |
| pieces from 16 bands of columns: until the last reply | 13.3 to 14.5 | 5.9 to 6.2 |
| and until both copies are stored | 13.9 to 15.3 | 8.1 to 9.3 |
| one worker, files in memory, GB/s: one core; eight | 0.27 to 0.29; 0.59 to 0.68 | 0.38 to 0.43; 2.24 to 2.40 |
| eight cores, files on disk | 0.43 to 0.55 | 1.91 to 2.14 |
| over 100 ms: one core; eight | 0.13 to 0.15; 0.16 to 0.22 | 0.15; 0.36 to 0.46 |
| the same after the mistake below was mended, on a busy machine, once or twice | | 0.27 to 0.34; 0.57 |

**The aim for CPU time is missed, and with both copies little was gained.** In a profile that came to 6.2 s a GB, clearing fresh pages took 1.4, SHA-256 0.6, the second copy's transport about 1.5,
and the scales 0.15. The workers' polling of the voters while the second copies trickled is a good part of the rest.

**Each change.**

| | its own share |
|---|---|
| a thread a core for HTTP and for bulk connections, up to eight files a bucket, more parts in memory | together, the eight cores' 5.6 to 5.9 times one; not timed apart |
| parts that queue up are hashed side by side | 0.58 to 0.37 s a GB, only when the worker is the bottleneck. Waiting for company would cost a part 0.1 s, so none does |
| **`vzeroupper` after ISA-L** | two to nine buffers were hashed at 1.0 to 1.1 s a GB after a checksum, and 0.38 to 0.41 with it. We first blamed the busy machine |
| `fallocate` before a buffered write | 0.26 to 0.32 for 0.32 to 0.43 |
| a reader is woken for 512 KiB | `epoll_wait` fell from 6.1% of the profile to 2.3% |
| pieces go past the page cache, and wait in memory | `pwrite` fell from 13% of a profile to 4%, of different runs |
| no backup for the pieces of senders that stay, and no memory prepared for a dense solve | 12.2 to 8.4 s a GB, once each on a busy machine |
| the checksum comes before the digest | no time. Before, a bit that flipped between the two was stored as good |
| parts share a peek at their job | not measured. A peek serves only requests that arrived before it began, so nothing is accepted that a peek of their own must have refused |

**A mistake.** `SO_RCVLOWAT` kept the kernel from tuning the receive window, which stayed at 540 KB. Only the run over 100 ms showed it. The mark also widens the window to its own size, so it is now set very high once.

**Not done.**
- The received buffers could be the cache, with a direct write: that saves 0.3 to 0.45 s a GB. But the memory would count as the process's own, against `memory_mb`, and its pages would be as fresh.
- A record layer of our own would save OpenSSL's two copies each way, about 0.1 s a GB for each pass. That is too little for code that guards the connections.
- A job cached for a second would take most peeks away, and accept a part after its sender has seen the commit or the abort.
- A part that is made of pieces is unguarded between its assembly and its digest, as before.
