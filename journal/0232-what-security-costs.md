# What security costs

The figures are in [1140](1140-cases-that-were-not-timed-again.md#security-on-and-off). The aim was at most 10%.

**Three rounds disagreed.** The solve cost nothing in the first, 23 to 24% in the second, and 10% in the third. During the second, the workers' own rehearsals measured anything from 64 to 88 Gflop/s,
with security on or off. That makes the host a suspect, but every FP64 run with security was slower than every one without, so we do not discard it.

**So the third round was profiled**, at 50 Hz on the 16 workers' cores, from the cluster's start to its end. CPU-seconds for one worker, medians of three:

| | off | on |
|---|---|---|
| our own code, off the loop: the arithmetic | 40.1 | 41.5 |
| on the loop: libcrypto and libssl | | 4.0 |
| on the loop: libc, which makes OpenSSL's copies | 0.6 | 2.1 |
| on the loop: the kernel | 4.4 | 4.2 |

That is 5.5 s more in the 63 s of upload and solve, or about 9%. It accounts for the third round, and not for the second.

**Tried.** An upload has 256 MiB in flight, so what a part gains in latency it loses in rate. With 384 MiB, an upload with security took 9.0 to 9.2 s, as long as one without did before.
But one without then took 8.1 to 8.3 s, and the client grew from 294 to 428 MB, on machines that may also run a worker. It hides the cost rather than removing it, and was not kept.

**Not tried.** Two thirds of the cost is the cipher, and OpenSSL 3.0 does not use the vector AES instructions that these processors have. A later OpenSSL is the next thing to measure.
