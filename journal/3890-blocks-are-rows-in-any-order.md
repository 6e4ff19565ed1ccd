# A function of blocks is a source of rows in any order

**The problem.** A BEM code that cannot hold A can compute any block of it. Python took only a function that yields rows in order. To send one lost part again it began at row 0, and `lu_factor` refused it.

| option | entries computed | outcome |
|---|---|---|
| wrap f in a generator of rows | n², and up to n² more for each lost part | refused by `lu_factor` |
| give it a shape and slices, as a zarr array has | 2n²: what lies in memory is read twice, to show that it held still | twice the dearest step |
| **a computed source, in any order** | n² | chosen. It needed no C++ |

**One row came twice.** The library reads row 0 alone to name an upload, and then again in part 0. A kernel that uses BLAS may round a lone row otherwise than a block, and the upload would be refused as changed. So that row is kept. `here=True` likewise skips its second reading. The test counts every entry, for five ways to solve.

**Measured** once, at n = 6,000 with entries 1/(0.5 + |i − j|), on four cores of a busy machine. The cluster had three local workers. The floor is the time in f, which is asked for 1.0 n² entries in each case.

| | `Blocks` | forming the array first |
|---|---|---|
| `submit`: wall s, and the caller's CPU-s | 3.9, 1.4 | 4.4, 1.4 |
| `here=True`: the same | 2.6, 0.4 | 3.3, 1.0 |

**Not done.**

- The rows travel raw, in about five times the bytes of a coded matrix. The coder's ordering samples scattered entries, and the callback gives only whole rows. It needs a second callback for samples, and one for a strip's scattered rows.
- A repeated call computes all of A, since the commit needs each part's digest. It sends only what is missing.
- `here=True` writes all of A to a file, and f runs in one thread.
