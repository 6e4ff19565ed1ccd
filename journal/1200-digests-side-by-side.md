# SHA-256 of several parts side by side

**Problem.** A part's digest is the SHA-256 of its float64 rows, and stored data depends on that. It cost each end 0.6 CPU-seconds a GB, the largest single item.
One digest is a chain: the processor's own instruction has a latency of four cycles, 32 times for each 64 bytes. Only independent messages can fill the gaps.

CPU-seconds a GB on one core of a Zen 5 that others shared, for buffers of 8 and 16 MB:

| option | |
|---|---|
| OpenSSL, one at a time | 0.59 |
| ipsec-mb's job interface, which we link already | refuses the job. Its lengths seem to have 16 bits |
| the SHA instructions, 2, 3 or 4 messages in turns | 0.39, 0.35, 0.38 |
| 16 lanes of AVX-512, as the compiler ordered the sums | 0.26 |
| the same, with the terms that are ready last added last | **0.20** |
| BLAKE3, 0.13 | not tried: every stored digest would change |

`sha256_of_each` uses the lanes from ten buffers on, three in turns below that, and OpenSSL on other processors. Its constants are computed from the primes when it is compiled.

**Wrong guesses.**
- That the library would do. Nobody had asked how long its messages may be.
- That every machine has the lanes. The quiet machine for benchmarks turned out to be a Zen 3. There a batch of sixteen parts gained nothing over three, and kept one thread busy
  five times as long, and a client sent 1.8 GB/s. With `digests_at_once()`, which tells a caller what this processor can use, and the loops below, it sends 2.8.

**What else reads the bytes.** The hash is bound by arithmetic, and leaves memory idle. The check for NaNs and the fingerprint each made a pass of their own, at 0.03 and 0.18 s a GB.
They now see each 16 KiB just after it was hashed, and cost 0.014 and 0.036, by `perf`. The fingerprint also multiplies halves of words in vectors now; its value is unchanged, and a test pins it.
GCC 12 does not find that instruction by itself: for AVX2 its own vector code took 0.12 s a GB, and plain code 0.20. Hence `word_lanes.hpp`.
