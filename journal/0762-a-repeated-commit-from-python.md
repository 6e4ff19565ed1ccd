# Python could not repeat a commit once the matrix had left the cache

**Found by** a tester of the clients. No answer was wrong.

**How it showed.** A client that had sent pieces repeated the commit of its own job, and got `IdTaken`. From then on `farsolve commit` was refused too.

**Cause.** It always declared its pieces again. The service could no longer compare them, and took them for a rival's.

**Fix.** Like C, it declares them again only if the id is no longer the upload that they went to. **Cost:** none.

**Test.** `test_a_sender_of_pieces_can_repeat_the_commit_after_the_cache_has_dropped_the_matrix`.

**Attacked** by a tester: by reading only, which found nothing.
