# Under the stand-in, SciPy's `inv`, `det` and `lu` returned NaNs and raised nothing

**Seen** with SciPy 1.17.1. Its compiled code drops the INFO of `?getri`, which we refused. `det` and `lu` read the marks, and `solve_triangular` gave them to the real `?trtrs`.

**Fix.**
- `?getri` solves for the identity, 256 MB at a time, so every column is verified. A failure puts the marks back.
- `?trtrs`, `?trtri` and `?trcon` refuse marks. They look only at their own triangle's corner, since the other half of a workspace may have old marks.
- Any failure under SciPy's compiled code sets a Python exception. `scipy.linalg.lapack` still returns INFO.
- SciPy's `det` and `lu` get the real `?getrf`, as numpy's `det` does. In 1.18 they share a module with `inv` and `solve`, so the name of the running Python function tells them apart.

**Not chosen.** A positive INFO, which SciPy would call a singular matrix. Standing in for `?trsm`, which has no INFO and is on every program's hot path. So a program that reads the entries, or gives them to BLAS, still gets NaNs.

**Tests.** The last two of `test_lapack.py`, with Debian's SciPy. By hand, with 1.17.1 and 1.18.1 at n = 200: `inv` is right to 2e-15, `det` and `lu` to 1e-14, and `solve_triangular` on marks raises.

**Cost.** An inverse sends and fetches n² numbers more. `p?getri` still refuses.
