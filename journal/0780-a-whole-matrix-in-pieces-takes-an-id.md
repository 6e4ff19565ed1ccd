# A whole matrix in pieces could not take an abandoned id

**Found by** the review of 0cc5034 (bug 55).

**How it showed.** After an abandoned upload, a C or Fortran handle that put another matrix by columns or tiles under its id got a conflict.

**Cause.** Only the workers know the digests of parts that they assemble, so the handle could not name them, and its commit meant all that was sent.

**Fix.** After a conflict, a handle whose blocks cover the matrix gives `assemble` the headers of its pieces. Each part is made of just those. A piece that has gone into a stored part
meanwhile, perhaps beside a stranger's, is cut out again and must have its digest. The commit then names all parts, as `submit` does. A handle that disagrees with itself is still refused,
and so is one that has sent some part both whole and in pieces.

**Tests.** `test_a_handle_with_the_whole_matrix_takes_over_an_abandoned_id`, and the two after it.

**Cost.** None without a conflict. With one, the workers read the parts once more, and keep the pieces until the commit. One field in `AssemblePart`, and an optional body for `assemble`.

A tester of this fix found that an abandoned `upload --stay` still blocked such a handle, whose commit was then incomplete and no conflict. It now assembles its own parts in that case too:
`test_also_from_a_sender_that_had_promised_to_stay`.

## Why several senders are still refused

Take an upload of one matrix that breaks off, a finished upload of another, and a `commit`. That may be a second run after an abandoned one. It may as well be the first run,
whose script went on after its upload had failed and a rival had filled the id. The requests are the same, and to accept them would hand that script the rival's x.
Senders that stay prove that they are alive, and not that the commit is theirs. So they take a new id, or wait until the upload has expired.

For the same reason `commit` after a `submit` is exit 4, even of the same data: it names no matrix, and may mean an upload that had expired before the `submit` came. Repeating the `submit` is safe.
