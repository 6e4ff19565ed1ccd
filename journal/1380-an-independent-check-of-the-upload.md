# An independent check of the upload

It read the new upload ([1200](1200-digests-side-by-side.md) to 1242), listed suspects, and tried them on local clusters of 4 and 8 workers. It found no wrong x and no lost job, and two defects.

**An upload could hang for good.** A part waits for a place in its site's window while it holds its buffer. A request gives its buffer back once the body is sent, and a retry queued for another.
So when all requests failed at once, each side waited for the other. At n = 32,000, restarting the workers left 16 threads waiting for a window and 8 retries for a buffer, and nothing was stored in 30 s.
At n = 8,200 it did not hang: parts are a quarter as large there, and the windows hold more of them. The cluster tests are smaller still.

| option | |
|---|---|
| a waiting part lets go of its buffer | every full window would cost a second reading |
| a request keeps its buffer until the reply | a third as many requests for the same memory |
| **retries go first, and have one spare buffer** | one of them can always go on. It costs one part's memory |

The same run then stored its 1 GB within 5 s.

**Stored marks of single precision were dropped** when they became a number. After an upgrade from 24f04b1d, a float32 matrix had the entry error 2e-16: in its job, in a load case, and in an open upload.
The verdict would then have let a floating body pass. The marks are read again.

**What held,** in one run each:

- An array, a mapped file, or a file whose times were restored, changed at six moments: refused, or x was that of a matrix that had existed.
- −0, subnormal numbers and the edges of float32 in the compact form; other dtypes and orders; HDF5 with a user block or behind a link.
- During the solve on one copy: damaged and truncated segments, a wiped site, a restart of everything, wiped voters. The site that kept the rows was lost with its sender, and `solve` was repeated elsewhere.
- Tiles and rows from two C handles that overwrite their buffers, with a home killed or damaged.
- A holder wiped after `solve` had returned: the job stayed unacknowledged and kept its id, until `submit` sent the parts. Other data was refused. Deleting it freed the disks.
- Four jobs on disks that were too small for all at once.

**A false alarm.** A sender inside a site never sent again after that site's workers died. In the lab, such a client has no route to the other sites' workers, so its own relay the far parts.

**Not tried:** a file system that refuses O_DIRECT, MPI, Fortran and Octave. A bit that flips in memory between a part's assembly and its checksum would still go unnoticed.
