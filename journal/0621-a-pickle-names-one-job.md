# A pickled Job means the same job to everybody

Found by the review of 0cc5034.

**How it showed.** Bob opened the pickle of Ada's job `dam`, and got the x of his own.

**Cause.** The pickle held the bare id, which means the job of whoever asks.

**Fix.** It holds the owner too, and with another token the id becomes `OWNER/ID`. Another cluster may have the same owner and id, so it also
holds the input's digest, or the time at which the upload began. That is compared before anything is read, cancelled or deleted.

**Cost.** One more request, if the first call is not for the status. Pickles that were made earlier still load, and hold only the id.

**Test.** `test_a_pickled_job_is_never_taken_for_another_with_its_id` in `test_python.py`.
