# Python lost what an open dataset means

Found by a new independent check of the clients.

**How it showed.** `lu_solve` ignored a `scale_factor`, and solved fill values. A floating body that was packed got an x as an open dataset, and none by its path. With `significant_digits` it got one either way.

**Cause.** `lu_solve` and a generator's blocks went straight to numpy. Slices told the library only whether they were float32, and the library did not know of quantization.

**Fix.** `lu_solve` opens a dataset as `solve` does, and a block that may mean more than it shows is refused. The scale-offset filter goes to the library. Packed and quantized variables state their rounding.

**Test.** `test_python_reads_an_open_dataset_as_it_would_its_file`. Quantization has no test.

**Cost.** The rounding of netCDF4's own variables is computed in Python too, since they need not lie in a file that the library can read.
