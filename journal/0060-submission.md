# What binds an id to its data

**Problem.** Two clients may race for one id through different sites, an upload may be abandoned half way, and
several machines may fill one matrix. None of that may mix two matrices or block the id.

**Options** (reasoned, not measured).
1. Bind the id when the job is created, by a digest of the whole input. The client must read 500 GB before it
   sends a byte, no single machine has that digest, and an abandoned upload owns the id.
2. Lock the id for one uploader. That needs a lease, and a crashed client blocks its own retry.
3. Bind nothing until the commit. Parts are named by their digests and lie side by side; the commit lists the
   ones that make the job, and one compare-and-write picks the winner.

We chose 3. Nothing per part goes into etcd, and resuming is asking the store what it holds. Its price: a commit
without digests, from several machines, can refuse an ambiguous part but cannot notice a stale one that nobody
replaced. The commit checks each part's size too, since a part of an upload with another n has a valid digest.

b travels in parts like A, so no request exceeds 16 MiB and one bound on memory covers all.

**Measured.** n = 8,000 (512 MB), 16 workers in four sites at 25-40 ms, on one 32-core machine whose load
average from other work was 100 to 190, so these are upper bounds. Nothing larger has been timed yet.

| upload | seconds | client's peak |
|---|---|---|
| C order, each part to the worker that will hold it | 1.6 to 2.4 (9 runs) | 214 MB |
| the same through one worker, which takes 64 MiB at a time | 4.1 | 213 MB |
| again, with everything stored: hash and commit | 0.8 | 157 MB |
| Fortran order, slabs loaded in whatever order threads got the lock | 4.0 to 4.8 | 332 MB |
| Fortran order, the lowest awaited slab first | 2.8 to 3.1 | 312 MB |
| the same with recycled buffers for the slabs | 2.9 to 3.4 | 313 MB |

The last row was a wrong guess (page faults) and was taken out again.

Boost.Beast was chosen over cpp-httplib without a measurement: a handler must be able to wait for memory before
its body is read, and to wait in a long poll without holding a thread.
