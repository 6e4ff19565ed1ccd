# Reading other people's files

**Where libhdf5 runs.** Debian's 1.10.8 brings about 35 libraries, curl among them, has one global lock, and trusts its input. Of 6,000 small files with up to 12 bytes
changed, it crashed on 4.

| option | |
|---|---|
| link it | not built: every worker would load it, and those 4 would crash the client |
| load it when needed | not built: spares the workers, but not the client, and decompresses on one thread |
| a program of its own, on a socket | chosen: a crash is exit 2, and four decompress at once. It costs a copy, and a second file to ship |

**Rows from a file that does not lie by rows.** The upload wants 10 to 64 whole rows at a time. If each chunk is a column, reading them so decompresses the whole file for
every part. The old reader of Fortran order kept 48 MiB of rows, which at n = 200,000 is 240 bytes from each column. Converting the whole file first would need 500 GB of scratch
space for every layout. So each format states its *grain*, and one reader fetches a band that many rows high, into memory or, if it must, a scratch file.

`bench/run formats -n 10000 --workers 4` at `8bf9900`, one run on a very busy machine, so the seconds say little:

| | seconds | file, MB | read, with scratch, MB | memory, MB |
|---|---|---|---|---|
| .npy | 0.5 | 800 | 801 | 172 |
| .npy, Fortran order | 2.8 | 800 | 801 | 368 |
| HDF5, contiguous | 1.6 | 800 | 801 | 347 |
| HDF5, gzip, h5py's chunks | 6.5 | 762 | 764 | 442 |
| MATLAB's order, contiguous | 5.0 | 800 | 801 | 431 |
| the same, gzip, a chunk a column | 8.8 | 762 | 1,564 | 446 |
| Matrix Market | 19.3 | 1,977 | 2,778 | 398 |

No file larger than memory was tried.

**Smaller bands took more memory.** Going from 48 to 32 MiB, to leave room for the helpers, raised the peak at n = 12,000 from the old reader's 378 MB to over 1 GB.
Below 32 MiB, glibc keeps freed blocks in each thread's arena. From our own pool it is 371 MB, and 1.4 s against the old reader's 2.6. A test now watches the peak.

**Raw files must state their dtype.** We first meant float64 to be the default, since float32 or complex128 read as float64 never gives a square. But complex64, int64 and big-endian
numbers do, and the answer would pass the gate.

**Not tested with the real thing:** MATLAB itself (libmatio and hdf5storage stand in), Octave, whose attribute we take to mean column order, and Julia, whose JLD files must state their order.
