# A C or Fortran program that keeps its matrix

**Problem.** `farsolve_put` promises that a block's memory can be used again at once. So the library could never read a row again, and every job from C, Fortran, ScaLAPACK or Octave waited for its parity
before it started. That cost the workers twice the processor time of the command line's upload. Whole rows were also copied three times in the caller's thread, and hashed one part at a time.

| option | |
|---|---|
| count every `put` as staying | one crash would make a commit `FARSOLVE_INCOMPLETE`, in programs that have never seen that code |
| `farsolve_lend`, which keeps the pointer until the commit | gfortran passes temporaries for expressions and components, and the pointer would dangle without a word |
| **`farsolve_solve(job, a, b, x)`** | the pointer lives as long as the call. It takes the command line's path: whole parts, the watch, only the lost parts again, and x before the acknowledgement |
| **the option `stays`** | for many processes: the program promises to hand its blocks over again. `pdgesv` and Octave had that loop already |

`pdgesv` overwrites A, so it still waits for the acknowledgement, unless `FARSOLVE_KEEP=none` says that no `pdgetrs` will follow.

**Plain `put` is faster too.**
- Rows that come one after another are copied once, straight into their part. Parts wait up to 0.25 s for others, to be hashed with them.
- A block of 256 MiB or more is read where it lies, in any order of storage, and its whole parts are stored before the call returns. It is first looked through for NaNs, on all cores,
  because a block is refused whole. That is the one pass left before a first byte.
- Drafts of pieces are no longer zeroed, large ones are joined only in their request, and a request's records are hashed side by side.

**The 256 MB.** It leaves room for 22 parts of 8 MB, so only eleven lanes are used. On a long link it would allow about 0.3 GB/s, by calculation, since a copied part is held until its reply.
The bound now grows with what a handle has been given, by a sixteenth.

**Not done.** A ScaLAPACK grid with several columns of processes still sends pieces, as do columns and tiles that are put one by one. An exchange along the grid's rows would give each process whole parts.
Thin panels of a very large matrix make very small pieces, since 32 MiB of drafts are spread over all its parts. Such a program should call `farsolve_solve` or `farsolve_fill`.
