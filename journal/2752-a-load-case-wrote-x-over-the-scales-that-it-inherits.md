# A load case wrote x over the scales that it inherits

Found by an independent check of the clients.

**How it showed.** `solve --matrix-of base c.npy -o sizes.npy` ended with 0, and the base's scales were gone.

**Cause.** `solve` compared its output only with the files that it was given. Only `result` compared the numbers.

**Fix.** `solve` compares them too, if its job has scales that the command did not name. A copy of b may still be replaced, as in steps in time.

**Test.** `test_a_load_case_does_not_replace_the_scales_that_it_inherits`, seen to fail.

**Cost.** One request, and a reading of the present output, for such a load case.
