# A worker took pieces that it could not read

Suspected by a tester, and then shown by a test.

**How it showed.** A disk writes, and passes its test on `health/page`, but every read of a segment fails. Its worker confirmed each new piece, so puts counted it as a holder, and repair could send it the same pieces again and again.

**Cause.** Nothing read a new segment, and the error of the one read in an older segment was ignored.

**Fix.** Each append reads a header of its file, beside the sync, and fails if that meets an I/O error. The put then turns to another worker. The worker stays in the cluster, as one with a full disk does, and holds nothing that counts.

**Test.** `LocalStore.TakesNoPieceThatItCouldNotReadAgain`. **Cost:** a read of 16 bytes for each new segment.
