# The Python client

**The problem.** Engineers assemble their matrices in Python, and some have no disk on which 500 GB would fit. The package must upload
about as fast as the command line, in bounded memory, from a function as well as from a file.

## Three ways to build it

| | why not |
|---|---|
| run the `farsolve` program | pip cannot install it, and rows from a function would need a file or a new protocol |
| bind src/client | a compiled wheel for each platform, with Boost and OpenSSL; the user's function would be called from C++ threads |
| **speak HTTP in Python** | failover and upload are written twice |

Only the third was built. Its price showed within the hour: `Expect: 100-continue`, `if_begun` and a change to the names of raw files each
reached the C++ client first. So the tests tie the two together. Every form of input is submitted under the id of a job from the command line,
where the service refuses a difference of one bit, and every file of `test_files.py` goes through both clients.

**Which HTTP library.** Telling a slow worker from a dead one means going on with a request after a silence, once the worker has answered a
check on the side. A timeout is final in `http.client`, and so in what is built on it. We kept `http.client` for the protocol and gave it a
socket that asks before it gives up, in 30 lines.

**The tests keep their own 60 lines of HTTP.** They send wrong tokens and odd headers to one chosen worker and must never fail over; they also
stand between this package and the cluster, to check it. And the audit's clients run where there is no numpy.

## Speed and memory

The caller's thread only produces parts. Up to 48 threads convert, check, digest and send them, all in calls that release the interpreter's lock.

`bench/run upload -n 10000 --workers 8 --example dam`, 800 MB, each run on a fresh cluster. **The 32 cores were at a load of 40 to 65 from other
work,** so the seconds say only that the clients are alike. Every answer was checked.

| | upload, s | client's CPU, s | client's peak, MB |
|---|---|---|---|
| *before TLS, with files mapped 64 MiB at a time* | | | |
| command line | 1.8, 3.1 | 2.3, 2.1 | 257, 258 |
| Python, a path | 2.7, 2.6 | 4.1, 3.5 | **544, 436** |
| Python, a function | 3.0, 3.1 | 3.6, 4.2 | 233, 321 |
| *with TLS, and each part mapped by itself* | | | |
| command line | 3.2, 3.0, 2.5 | 2.5, 2.6, 2.7 | 268, 269, 268 |
| Python, a path | 3.9, 3.3, 3.1 | 3.7, 5.4, 5.4 | 341, 305, 294 |
| Python, a function | 4.8, 2.7, 3.0 | 5.1, 4.8, 5.1 | 216, 206, 203 |

Python's CPU time includes starting it. `import farsolve` alone took 2.5 CPU-seconds here, and 0.5 with `OPENBLAS_NUM_THREADS=1`: numpy's 32 idle threads.

Reading and digesting alone, by submitting 512 MB again under its id (one run each, at a load of 80), took Python and the command line
1.1 and 0.5 s for .npy by rows, 2.1 and 1.9 s by columns, 2.2 and 1.0 s for HDF5 by rows, and 3.9 and 1.9 s by columns. h5py reads on one thread, so
**on a fast link HDF5 is slower from Python.** Mapping a contiguous dataset ourselves would cure the commonest case, and was not built.

**A wrong guess.** I took slabs of 64 MiB to bound the memory. But a part is a view that keeps its whole slab alive, so 48 parts at slow workers
could keep 3 GB. The peak of 544 MB gave it away. Now a file's parts are mapped one by one, and an HDF5 slab's are copied out.

## Under faults

Besides the tests, one run by hand at 706b0e8: four threads shared a client for 150 s, on 8 workers with 300 MB of disk each, and solved fresh systems
of n = 50 to 3,800 from arrays and functions. Meanwhile there were 3 kills, 2 pauses of 9 s, 2 sites cut off for 10 s, and 5 splits of two sites against
two for 12 s. All 38 calls returned an answer that numpy accepted, and none raised. Nine requests had to wait for disk space.

## Choices a user will notice

- **Ctrl-C does not cancel.** An upload can take an hour, and a notebook's stop button is easily hit. The traceback names the id instead.
- **A function is read twice if parts are lost.** If it then yields other numbers, the job would be half of one matrix and half of another,
  and would pass the gate. So each part's second digest must equal its first.
- **Integers past 2⁵³ are rounded,** as SciPy does. The command line refuses them.
- **A forked child drops its parent's connections.** Without that, four children that read results through one client failed their test.
