# Without room, a later `?getrs` missed the gate with INFO = 0

**Left open** in [2877](2877-a-later-local-solve-can-miss-the-gate.md). When pins left no room, the real library factored A, and later solves were judged with P·L·U in place of A.
With rows in mixed units, such an x missed the gate 37 million times over.

| option | verdict |
|---|---|
| keep a copy of A for later solves | It doubles the memory of a program that has already filled the cluster, and keeps a second solver that had caused five bugs (2876, 2877, 3050 to 3052) |
| solve `?gesv` in the cluster, and keep nothing | With INFO = 0, the program takes A for factors. Marks would stand for an only copy that may be evicted |
| **fail the call, and leave A** | chosen: every x now comes from the cluster, and has passed the gate against A itself |

**Fix.** The second solver is deleted, and the stand-ins compile nothing of `src/` any more. Before a call gives up, it ends the pins that the program cannot use:
- If no part of the program names a routine that uses factors, and it does not look routines up, all its pins become caches. That held only for a static ScaLAPACK, and now holds for any loop of `?gesv` or `p?gesv` over arrays that it keeps.
- Otherwise the search for marks runs once more, without its limit of a million samples. With that limit, a small matrix in a large program stayed pinned through 64 factorisations, which the second solver had hidden.

**Tests.** `test_no_room.py`. The tests of the second solver went with it.

**Cost.** A program that can solve again, and keeps more factors than its quota or the disks hold, gets INFO = −1000 after some 12 s. It used to get LAPACK's factors.
Another user's pin can fail it too, if its own come to a quarter of A. `lu = lu_factor(a)` in a loop needs room for two matrices.
