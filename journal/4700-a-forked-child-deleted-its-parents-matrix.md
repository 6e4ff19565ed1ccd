# A forked child deleted its parent's matrix

**Found by** an independent test of the Python package.

**How it showed.** Inside `with lu_factor(A) as lu:` a program forked a child, which ended by `sys.exit`. The parent's next solve found the job deleted, even one with a name and `keep="7d"`.

**Cause.** `free()` took "this process has no lease" to mean "the matrix has a name, so delete it". A child has none of its parent's leases.

**Fix.** Only the process that got the handle from `lu_factor` or `lu_attach` deletes. Anywhere else, `free()` and the end of a `with` end only that process's hold. A child that solves takes a lease of its own.
The mirror image is closed too: a parent's exit, or the end of its handle, deleted a matrix without a name under a child that was still solving. That now waits for the forked children, as a stand-in's unpinning does. The parent's own `free()` still deletes at once, since it says so.
An independent check found that this leaked: a dropped handle's lease was no longer listed at the exit, where `multiprocessing` ends its children, so nothing waited for the deletion. It now stays listed until it has parted.

**Tests.** `test_it_goes_too_if_the_children_are_ended_only_at_the_exit`, `test_a_forked_child_frees_only_its_own_hold` and `test_a_matrix_without_a_name_goes_once_its_handle_and_the_forked_children_have`. All end with the matrix deleted.

**Cost.** If a child outlives the program, nobody deletes the job. Its pin runs out and it becomes a cache, as after a crash.
