# The life of a held matrix

**Problem.** `lu_solve` must outlive faults, so `lu_factor` pins A. But SciPy's users never free anything, and programs crash. A loop would fill the disks.

**Options.** We weighed these without measuring.

| option | why not |
|---|---|
| leave A as a cache | a time-stepping run could lose its matrix to somebody's upload |
| pin it for a fixed time | too short for some runs, and too long for every loop |
| let each solve extend the pin | a solve is to write nothing, and a program may compute for a day between two |
| a lease in the voters | a new kind of record, which would have to outlive their loss |

**Choice.** A matrix without a name is deleted with its handle, or at exit. It is pinned for 12 hours, and a thread renews that every three, with a load case of zeros that replaces the one before.
That needs nothing new in the cluster, and outlasts an outage of nine hours. A named matrix is pinned for seven days, and nobody renews it.

`farsolve factor` is likewise a pinned job with b = 0, so the acknowledgement, the verdict and the condition estimate are those of any job.
The costs are a stored x of zeros, and renewals that show in `list` and count against a quota of jobs.
