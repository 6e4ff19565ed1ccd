# One digest in sixteen legs, and what else a byte costs

**Problem.** A worker hashed each part alone, at 0.56 CPU-seconds a GB: after the first touch of fresh pages, its largest cost. Lanes need sixteen messages ([1200](1200-digests-side-by-side.md)), and a worker that keeps up has one.

| option | |
|---|---|
| trust the client's digest, and check a CRC that it made in the same pass | 0.03 s a GB. But a wrong digest would be stored, and the part could never be rebuilt from its parity |
| wait for company | at the full size a worker gets a part every 3 to 6 s |
| a tree of digests, or BLAKE3 | every stored digest would change |
| **the client also sends the chain's state at fifteen places** | the worker runs the sixteen legs side by side, and each must end where the next begins. That is the whole SHA-256, so nothing is trusted |

The states cost the client nothing, and 960 characters of a request. If they are absent or prove nothing, the part is hashed as before.
In a loop over buffers of 16 MB on a shared Zen 5, the best of five: **0.558 s a GB alone, and 0.199 in legs.** Without AVX-512 the legs go three at a time, for which 1200 found 0.35.

The peek at the job, 25 to 40 ms, now runs while the body arrives. A peek that began after the request came was already good enough to share. It shortens the time for which `farsolve_put` holds a copy; we did not time it alone.

## The roofline, by `perf` before the change

The command line sent 1.57 GB from a file in memory to four workers on ext4, on a crowded Zen 5. One run.

| s a GB | client | workers |
|---|---|---|
| fresh pages, which the hypervisor must supply: buffers; the page cache | 0.33 | 0.54; 1.63 |
| reading twice, since such a file gets no lease; writing and syncing | 0.51 | 0.29 |
| SHA-256 | 0.26 | about 0.6, now 0.2 |
| the socket | 0.31 | 0.24 |
| the cipher and its copies | 0.15 | 0.11 |
| checksums, fingerprint and NaNs; for the workers, the scales too | 0.13 | 0.16 |
| all | 2.2 | 4.1 |

So the aims of 0.8 and 1.6 lie below this way's floor on these machines. With a lease and pages that were used before, the client's is about 1.0 and the workers' about 1.0 before the second copy.
On the separate machines too, clearing fresh pages was 37% of a worker's machine during the upload. Each page of A must be touched once, and touching it earlier only moves the cost.

## Pieces

A matrix that is handed over 64 columns at a time cost the workers 5.4 s a GB, of which 0.5 went on waking threads: each piece made its own trip off the loop. Those in memory now share one.
A client's drafts grow from 32 to 96 MiB as it is given 2 to 6 GB, within the same bound, so thin panels make pieces three times as large. Neither was timed alone.

**Not built:** an exchange along a ScaLAPACK grid's rows, which would turn its pieces into whole parts. It would spare the workers a digest, a write and the assembly, and cost each process three more copies.
