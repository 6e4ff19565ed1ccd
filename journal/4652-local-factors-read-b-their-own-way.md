# Local factors read b their own way

**Found by** an independent test of the Python package.
**How it showed.**
- `lu_solve` on local factors solved for the raw integers of a packed netCDF variable, for its fill values, and for the transpose of MATLAB's matrix.
- After `entry_error=0`, every later b counted as exact.
- `solve(here=True)` charged A with the rounding of a float32 dataset of loads.
- A copy of an open HDF5 file was deleted while the factors still read it.

**Cause.** `LocalFactors.solve` made an array of b before anything had looked at it. What a copy does not show of its origin travelled as `--entry-error`, which holds for both A and b, and later loads got none of it.
**Fix.** b is opened as for a held solve, and handed over as for `solve(here=True)`: by its own path, or as a copy with its own rounding. A's rounding travels apart. The record of a later solve is that of a load case, so `entry_errors_of` decides for all three.
Copies last as long as the factors.
**Test.** Four in `test_python_here_factors.py`.
**Cost.** The package and the command must be of one release for `lu_factor(here=True)`. The package carries its command.
