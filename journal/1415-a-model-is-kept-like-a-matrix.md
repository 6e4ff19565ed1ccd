# A model is kept like a matrix

**Problem.** A sweep of 100 frequencies must send its program and mesh once. They must be saved before each acknowledgement, pinned by `--keep`, charged, evicted and deleted, as A is.

| option | why not, or why |
|---|---|
| every job brings its own copy, beside b | simplest, but 100 × 5 MB on a slow link, and 100 times the parity |
| later jobs name the first, as load cases do | the client must know whether that job still holds it, and `--keep none` frees it in the middle of a sweep |
| a registry of models, with routes, expiry and quota of its own | a second copy of the rules that took a dozen bugs to get right for matrices |
| **a matrix's record, whose id is the owner and the file's digest** | chosen |

Each job writes a use on that record in its own transaction, from its first request on. Retention, pins, eviction, repair and the quota then needed a line or two each.
The parameter stays in the job. So the queue and the factor cache tell matrices apart by `name_of_entries`, and no longer by the bucket: otherwise a sweep would run one job at a time, and offer one frequency's factors to the next.

**Its cost.** A stored matrix has a few uses, and a model one for every job. Every status read them all, which is quadratic in a sweep's length. Now a status, and the first look of the collector, read 128, and spent uses are erased once an hour.
A job with `--keep none` shows its matrix as stored while a sibling holds the model. That is true: its load cases work.

## The commit runs the program
The client may lack the workers' processor or namespaces, so it cannot be asked for n, and a sweep's b would be 170 MB. One worker of each kind of processor runs the program twice, on eight tiles, the second time backwards.
That gives n, the type, the cost of an entry and the kinds that agree, which must outlive any covered fault. Trying it on all workers would say little more, and would wait for every pause.
A program that fails there gets a failed job, as one does that fails later, so there is one way to learn of it.

A row of a boundary-element b costs about a sixth of a row of A. For `dam` 1,000,000 the commit took 21 s on four workers of a loaded machine. So b is dealt in shares of 0.2 s, and then stored like any b.
A late share is repeated only once half have come: during a sweep all workers are busy, and a plain timeout would repeat every share three times.

**A wrong guess.** The model's b first went into the job's unnamed upload. A second client of the same id reopens that with the placeholder n = 1, and two could undo each other for ever. It now has a private run, named for the input.
