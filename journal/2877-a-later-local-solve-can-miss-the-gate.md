# A later local solve can miss the gate

**Found by** an independent check of [2850](2850-the-real-librarys-x-gets-the-verdict.md). With rows in mixed units, a `dgetrs` had 46,000 times the gate's componentwise error. Its x was 10⁻⁹ off.

**Cause.** A is gone by then, so the gate sees P·L·U. The real library pivots on unscaled rows, which leaves that far from A entry by entry. The forward error allows for this, and refuses an x that it spoils.

**Open.** Only a copy of A could show the true residual. Factoring with scaled rows would narrow the gap, and was not tried.

**Test.** `test_a_later_solve_passes_the_gate_with_rows_in_mixed_units` is expected to fail.
