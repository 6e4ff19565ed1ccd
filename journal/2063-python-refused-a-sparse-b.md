# Python refused a sparse b

Found by an independent check of the clients.

**How it showed.** `farsolve.solve` raised TypeError or InvalidInput.

**Cause.** A sparse matrix has a dtype, so it was sliced like an array of zarr's.

**Fix.** It is made dense first.

**Test.** `test_python_takes_sparse_loads`.

**Cost.** None.
