# An upload read its replies in the caller's rounding mode

Found by an independent tester of [0967](0967-the-callers-rounding-mode.md).

**How it showed.** After `fesetround`, a sender in Python could read its upload's `created_at_s` one bit off, and so take the upload for another.

**Cause.** The uploader parsed three kinds of reply with plain `json.loads`.

**Fix.** The package has one reader of replies, `read_document`, and the uploader uses it too.

**Test.** `test_a_sender_in_python_knows_its_upload_under_any_rounding_mode`.

**Cost.** None to speak of.
