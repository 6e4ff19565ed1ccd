# A refused file spoiled the upload under its id

**Found by** a tester of the clients.

**How it showed.** `submit` or `upload` of a file with a NaN was exit 2. The `commit` of a finished upload under that id was then refused too.

**Cause.** The NaN was found only when its part was sent, after the others. And opening the upload, which comes before the first pass, had already given it the file's n and dtype.

**Fix.** The first pass looks for NaN and infinity, on the command line and in Python. The first request is `tentative`: it admits the job, but leaves alone an open upload whose commit it would spoil.
Not so with `--stay`: its commit may be running already, and must not take the earlier upload during the first pass.

**Test.** `test_a_file_that_is_refused_for_a_nan_spoils_no_upload_under_its_id`.

**Cost.** One more look at each number, and one more request where there is such an upload. Pipes, generators and C handles have no first pass, so what they send before a NaN is still an abandoned upload.

## Not a bug: SciPy's complex skew-symmetric Matrix Market file

SciPy 1.10.1 writes the diagonal into it, which the format leaves out, and its own `mmread` fails on the file. We refuse it for having too many numbers. Write it with `symmetry="general"`.
