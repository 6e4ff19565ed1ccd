# A sender that stayed was not told of other numbers

**Found by** a tester of the clients.

**How it showed.** A `submit` took the id of an `upload --stay`. The sender exited 0 if only its pieces differed, or if the cache had dropped the job's manifest. So did Python's.

**Cause.** It compared only its whole parts with the manifest, and took a missing manifest for agreement.

**Fix.** Once the job is acknowledged, the sender posts its declaration again, with the time at which its upload was created, and the service compares parts and pieces. What the cache has dropped
counts as agreeing only if the commit took the matrix that the senders of that very upload had put together, and [all of it was compared](0768-pieces-that-nobody-compared.md).

**Test.** `test_a_sender_that_stays_is_told_whether_its_pieces_were_acknowledged`.

**Cost.** One request for each sender, and the reading of up to two parts. A sender of the same numbers as a `submit` gets exit 4 if the cache has dropped them by then.

**Attacked** by a tester: no wrong answer. But rows that were uploaded again after the cache had dropped the matrix contested the job, and made an honest handle's `farsolve_result` a conflict.
Now a contest does not undo the comparison that was made. A sender whose declaration was refused leaves out the time of creation, so it is confirmed only by the stored numbers:
`test_rows_that_come_after_the_cache_is_gone_cost_only_their_own_sender_its_x`.
