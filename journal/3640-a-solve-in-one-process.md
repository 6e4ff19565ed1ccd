# A solve in one process

**The problem.** A newcomer needed a cluster to get any x, and over a slow line the upload takes far longer than the sender's own cores would need to solve.

**The decision.** `src/here` drives the service's own parts from one thread pool. It keeps a `pb::Job` as its record, so the ladder (`scheduler::next_attempt`), the entries' errors, the limits on growth and the status document are the cluster's own functions.
What sat in private corners of `job/` was lifted out: `job/protocol/endings.hpp` and `compression/sample_places.hpp`.

| question | chosen | the alternative |
|---|---|---|
| rows by columns, or in chunks | one copy by rows: in memory up to a third of it, else in a scratch file | Compression wants a strip's rows, which lie all over the file, and each costs a little of every column. Compressing block columns would need no scratch, but is new numerics. Not built |
| the strip's rounds | its rows are read once into a buffer | `LocalCopy` reads them in each round, two or three times |
| threads | nested loops, so that idle threads join a strip | one strip for each thread needs 2 GB each at n = 250,000 |
| the probe's seed | a CRC of the rows | a cluster's comes from SHA-256 digests, which cost about a fifth of the whole solve in the prototype. Either follows from the numbers alone, but they are different probes |
| Python | it runs the command, on a nameless copy of an array | a library would save the copy, but needs all of `numeric` built a second time, and would pin the caller's OpenBLAS to one thread |

**The reference paths were sequential.** `ReferenceLu` made its whole panel and all its swaps in one task, and cut an update into strips of 1,536 columns, so n = 3,000 used two cores.
It now gives proposals, swaps, multipliers and tiles of the update to its tasks, with the same bits.
In a profile of `dam` 21,000, 1.1 of 19 CPU-s ran on one thread alone, over half of it in the triangular solves. So the sweeps of the skeleton rounds and of the root take a `for_each`, and the root looks one panel ahead.

**Dense up to a larger order.** A cluster compresses from n = 4,000, to spare its links. Here `dam` 6,000 took 2.5 CPU-s by that method, generator included, which is more than dense factors need. So the method is dense below 13,000, if that fits.

**Under `ulimit -v` it spun for ever.** OpenBLAS maps 128 MiB for each thread that calls it, and retries without end. Now the limit caps the threads, and their buffers are mapped first.

**A wrong guess about the peer.** Debian's OpenBLAS took this processor for a Prescott, and LAPACK needed 14.4 CPU-s for a complex system of 4,050, against 3.4 with `OPENBLAS_CORETYPE=SkylakeX`. The benchmark names the kernels that it met.
With the right ones, on a loaded machine and once each, CPU-seconds here and for LAPACK were 0.18 and 0.19 at n = 2,000; 2.6 and 3.4 for that system; and 4.2 and 6.3 for a real one of 8,038.

**On 32 quiet cores,** once each, by `OPENBLAS_CORETYPE=SkylakeX bench/run here dam:2000 dam:8000 dam:48000 --scratch /dev/shm`:

| `dam` | here, s | LAPACK, s | readings of A |
|---|---|---|---|
| 2,000 | 0.11 | 0.05 | 5 |
| 8,000 | 0.52 | 0.69 | 5 |
| 48,000 | 8.2 | 70.0 | 6 |

The aims were 1.3 times LAPACK's time at most, and a tenth of it at 48,000. Both are missed. `bench/run here --generated dam:250000` had not ended after 270 s, against an aim of 120. Where its time went was not measured.
