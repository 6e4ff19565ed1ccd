# x replaced inputs that the command had not been given

Found by an independent check of the clients.

**How it showed.** `result --group` wrote ID.npy over the job's own A and b. `solve --matrix-of -o A.npy` replaced the matrix. A sweep erased its own b.

**Cause.** Only `solve` checked, and only against its own arguments.

**Fix.** Every download of x goes through `ArrayWriter::expect_x`, which replaces no square or wide array. A .npy of an x that wide says so in its header. Where the user has not chosen the name, only the command's own files go: `result --group` wants the job's digest, and `example` its note. `timeline` wants JSON. A sweep refuses an input among its results.

**Test.** `test_kept_files.py`.

**Cost.** An earlier x in another format than .npy is parsed before it is replaced. That was not timed.

**What is left.** `result ID -o b.npy` replaces that file: the user has named it, and nothing tells a vector of loads from an earlier x. Outside .npy, an n × n x replaces a matrix, and any x a raw matrix of another order.

A check of this fix found that `example --model` replaced a user's mesh.bin, which is now renamed, and that text matrices of another order were not recognised.
