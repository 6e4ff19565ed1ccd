# Three faults of a handle that factors

**Found by** reading, in an independent check of the clients. The first two have tests in `test_handles.py`, and the fixes cost nothing.

| what happened | cause | fix |
|---|---|---|
| After a failed `farsolve_factor`, `farsolve_close` deleted the acknowledged job that the handle had committed, before or afterwards | The lease was taken first, and never given back | A commit with loads ends the lease, and forbids another |
| `'transpose'` was ignored by `farsolve_lu_factor`, in C too | It went to the job with b = 0, and not to the solves | It is refused |
| A failed `lu_solve` left its load case open, against the quota | Only a job that had ended was deleted | It is deleted after any failure |

An independent check then found the first of these after `farsolve_commit_model`, where the factorisation succeeds. That job now stays too.
