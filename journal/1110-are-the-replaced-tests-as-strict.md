# Are the replaced tests as strict?

**The problem.** Generations, runs, the new verdict, Python on the C library and hold points replaced or deleted many fault tests. An independent check read every change
to an existing test since 35cd599, and asked whether the new one is as strict, or its subject is gone. The deleted tests of the voters' witnesses and log marks were judged only by their subject.

## Planted bugs

| bug | test | outcome |
|---|---|---|
| a replaced coordinator may write to a running job | it wakes while its successor runs | caught |
| an x that was not verified is published | bits flipped in memory, and during refinement | caught by both |
| no fence at all | it wakes after a cancellation | harmless, since the job table also refuses any change to an ended job. Without both, caught |
| a job fails if its coordinator dies while x is half stored | a kill at the hold point `storing` | **missed**; the restored test catches it |
| a fork does not wait for OpenSSL | the restored fork during a handshake | caught |

## Weaker, and mended

| what had been lost | now | the product |
|---|---|---|
| a fault in the middle of storing x, which lies between two hold points | a test of its own | was right |
| Python's memory on chunked and raw files | both are in the test | 568 MiB with chunks of 50 rows, and 289 with a fixed `MALLOC_MMAP_THRESHOLD_`: so malloc kept each thread's rows and windows. From `Buffer`'s pool it is 285 |
| a refused part contests its run. Three tests had been given a call of `compare` | they only send the part | the refusal itself compares |
| a demotion that only given-up workers knew | the old test, unchanged | demotions are counted, and merge as revocations do |
| an outdated copy of the users is imported first | restored | a serving cluster with fewer than `founding_workers` refused the import and advised `--force`, which it then ignored. Fixed |
| the fork during a handshake came by chance | a preloaded library holds the handshake | was right |
| words that are no numbers, a missing TMPDIR, no scratch space | restored, on the C++ reader | was right |
| the simulation excused every "There is no upload" | only with a rival, shares, a sender that stays, or new voters | was right, on 30 seeds of five campaigns |
| refusals of `vandermonde` and `kahan` under a random load, of three beams without scales, and of noise of 4e-14 by low rank | restored | was right |

A beam whose rollers lean by 1e-11 is now solved. That is as it should be: dgesvx trusts it, with a bound of 1.4e-3, and x is 3e-16 from the 113-bit solution. The test now demands both.

## Still weaker

- Within one named run, a second version of an entry is not found if both its holders are lost, or if it comes during the commit. The tests of that now use two runs.
- An import does not bring back users or tokens that only the given-up workers knew, unless the cluster has none. The removal of a user who is unknown meanwhile is not noted.
- After every worker's disk is wiped, the simulation may need an operator's `recover --without`.
- A wiped worker that joins first is tested with `founding_workers` of 5, and no longer of 1.
- The memory test allows 384 MiB for a matrix of 488, where it allowed half of the matrix.
- Real kills in loading and refinement strike before a pass, and no longer inside one.
- External links in HDF5 files are no longer followed, and so no longer tested.
