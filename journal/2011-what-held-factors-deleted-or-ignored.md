# What held factors deleted too soon, or ignored

**Found by** an independent check of the clients. Each has a test in `test_handles.py`, and none of the fixes costs time.

| what happened | cause | fix |
|---|---|---|
| A solve in an exit handler or a global's destructor found its matrix deleted | The library registered its handler at the first factorisation, so it ran first | It is registered as the library is loaded |
| The end of `with lu_attach(id)` deleted that job's x | To free factors is to delete their job | A job with an x is left, and `free` refuses it |
| An `entry_error` or scales that were set after the factorisation were ignored, and so was `conjugate=true` over HTTP | Only a commit reads them | The solve is refused |
| A single-precision x near 10⁻⁵⁰ came back as zeros | It was narrowed after the gate | A column whose largest entry underflows is refused |
