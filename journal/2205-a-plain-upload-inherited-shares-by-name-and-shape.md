# A plain upload inherited shares by name and shape

**Found by** reading, with [1901](1901-what-belongs-to-an-upload-goes-with-it.md).

**How it showed.** An upload over HTTP is shared and abandoned. Other numbers of the same order come under its id, and no part that was stored differs. The reader gets their x.

**Cause.** Without an `origin`, the run's name and the shape stood for the numbers. Likewise the file of the first row stood for those of all senders that stay.

**Fix.** A request with neither an origin nor an issued run never finds readers: if there are some, the upload draws a new subject. A sender of only some rows draws its origin.
Keeping the share if the stored parts agree was considered, but the last rows, or b, may be what differs.

**Tests.** `test_nor_if_nothing_that_differs_was_sent` and `test_a_request_that_is_known_for_a_repetition_keeps_the_share`.

**Cost.** Such a client that resumes its own upload has to share it again.
