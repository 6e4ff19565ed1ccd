# One client at the speed of its link

**Problem.** A client took 2.2 CPU-seconds for each GB, and up to 4.6 if the file lay by columns. It read A once before it began, hashed one part at a time, copied columns five times, and had 48 requests
and 256 MiB for them. The aim was 2.5 GB/s on eight cores at 0.8 s a GB, through every interface, and 10 Gbit/s to 256 workers that each take a tenth of that.

## The design

| option | |
|---|---|
| hash ahead in the cache, and read each part again as it is sent | needs no buffers, but generates or transposes everything twice |
| hash while sending, with the digest after the body | one message at a time, and so no lanes (1200) |
| **read a batch of parts into buffers that are used again, hash them together, and give each to a thread** | one way for files, arrays and generators |

- Columns are read in windows of 512 KiB and transposed straight into the batch's parts. An HDF5 dataset that lies flat is read like a raw file, without its helper.
- 10 Gbit/s is 78 parts of 16 MB a second, each perhaps 0.7 s on its way. So a large matrix gets up to 2 GiB and 200 requests. Beyond two batches, only as many buffers are out as came back in the last two seconds.
- A part whose home has left another request waiting for 0.3 s gives its buffer back, and is read again later.
- For its last three parts, a lone sender gives a silent worker 2.5 s in place of 7. Sending them to two workers at once was not built: it would gain a second, and the commit follows anyway.
- The Kelvin kernel computes far elements in vectors, and adds them up in the old order. The bits are the same.

## Measured

`bench/run upload -n 16000 --alone`: 2 GB from the page cache or memory to a sink, over TLS, on eight cores. Medians of three runs.

| | a quiet Zen 3: GB/s (worst run) | its CPU s a GB | a crowded Zen 5: CPU s a GB, before | after |
|---|---|---|---|---|
| .npy | 2.7 (2.6) | 2.05 | | |
| the same, with a watch (1202) | 2.4 (2.4) | 2.46 | | |
| raw | 2.8 (2.7) | 2.08 | 2.31 | 1.26 |
| .npy, Fortran order | 2.4 (2.4) | 2.37 | 3.97 | 1.35 |
| .npy, float32, counted as float64 | 3.1 (2.9) | 1.84 | | |
| HDF5 | 2.7 (2.5) | 2.12 | | |
| HDF5, Fortran order | 2.3 (2.3) | 2.53 | 4.64 | 1.32 |
| HDF5, in chunks | 1.5 (1.5) | 3.38 | | |
| a pipe, with its `cat` | 1.6 (1.6) | 2.67 | 1.97 | 1.61 |
| generated `dam` | 2.3 (2.1) | 2.80 | | |
| Python: a path | 3.3 (3.2) | 1.95 | | |
| an array | 2.9 (2.8) | 2.31 | 1.88 | 0.98 |
| in Fortran order | 2.5 (2.4) | 2.59 | 2.56 | 1.56 |
| a memory map | 3.0 (2.7) | 2.25 | | |
| h5py | 2.9 (2.9) | 2.25 | 3.89 | 1.27 |
| a generator | 2.2 (2.1) | 2.18 | 1.74 | 1.06 |
| C: `farsolve_solve` | 2.9 (2.9) | 2.38 | | |
| row by row | 3.4 (3.3) | 1.98 | 1.79 | 1.21 |
| a callback | 3.4 (3.1) | 1.84 | | |
| one block in column order | 2.5 (2.4) | 2.36 | 1.77 | 1.51 |
| 64 columns at a time | 2.0 (1.7) | 2.33 | 1.97 | 1.47 |
| tiles of 256 | 2.3 (2.3) | 2.38 | 1.93 | 1.43 |
| Fortran: `farsolve_solve` | 2.6 (2.6) | 2.54 | | |

Before and after alternated, at a load of 40 to 80 on 32 cores, which makes that machine's wall times useless. The old client was not timed on the quiet one.
At n = 2,000 the quiet machine took 0.17 s for the command line, start included, 0.09 s for Python and 0.06 s for C.

**Pauses.** Generated `dam` of 24,000 to 16 local workers, over a link of 5 Gbit/s that needs 7.4 s. Seconds until the job starts, in three runs:

| calm | one worker or another always paused, for 2 s | the same, if waiting parts keep their buffers |
|---|---|---|
| 8.9, 8.9, 8.7 | 10.2, 9.1, 9.2 | 10.5, 10.3, 12.5 |

**The kernel alone.** Writing 1.25 GB of `dam` 250,000 took 0.54 to 0.68 s of user time, for 0.86 to 0.95.

## The roofline, and the miss

0.8 s a GB was not reached. For a file on the crowded Zen 5, by `perf`:

| | s a GB | alone on a core |
|---|---|---|
| SHA-256 | 0.26 | 0.20 |
| the kernel's sending, on loopback | 0.25 | |
| TLS: the cipher, and its two copies | 0.20 | 0.05 for the cipher |
| reading | 0.10 | 0.075 |
| fingerprint, NaNs, looking for zeros | 0.08 | |
| the first touch of 256 MiB, over 2 GB | 0.2 | |

The last is the hypervisor's, which takes freed pages back. A larger A needs buffers for at most a sixteenth of its size. Without it, the sum is 0.9. What could still go is TLS's copies.

The Zen 3 has no AVX-512, and so neither the lanes nor our cipher. There one digest cost 0.64, sending 0.34, reading 0.10, and the first touch of a page 0.12 to 2.6 s a GB.
With estimates of 0.4 for three digests at a time and 0.25 for the cipher, its floor is 1.1. It was not profiled, so the rest of its 2.0 is not explained.

A pipe, a generator and pieces are probably bound by the one thread that hands them over. Chunks of HDF5 still pass through a helper and a band.
