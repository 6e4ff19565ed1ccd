# Our own checks accepted nonsense

Found by the review of 0cc5034.

**How it showed.** `example --check` and the tests' `System.check` passed a bridge with no displacements, and one with random tractions of 1e30.

**Cause.** They tested only the normwise error, which says nothing when unknowns are in mixed units. The simulation lacked the componentwise
error, the audit and the benchmarks the rule of 1%, and all of them its 2-norm.

**Fix.** Each applies the whole gate, in code that it does not share with the solver. A row is excused as rounding noise only beside the *scaled*
unknowns: beside ‖x‖, tractions in pascals would excuse errors in every displacement. numpy measures in extended precision if the system is
small, or if FP64 does not pass it. One share of the rows may hold none of the load, so `--share` leaves the rule of 1% to whoever combines the shares.

**Tests.** `test_residual_check.py` gives both checks the same wrong answers.

**Cost.** The checks look at each row twice more.

**What an independent attack found.** Nothing. Each changed check was read against the old one, and is at least as strict.
