# A sender that stays exits with 5 after the voters are rebuilt

Found by the audit.

**How it showed.** In the soak at 0cc5034 (`small`, seed 71002), two `upload --stay` were under way when all voters were wiped and `farsolve recover` ran.
One had sent all its rows. Both exited with 5, "There is no job", which the rule `exit_code` does not allow for an upload that nobody deleted (E1).

**What it means.** No data was lost: the job was not acknowledged, and [control.md](../docs/design.md#control-one-history) says that such an upload
must be submitted again. But a script is told to repeat a command by exit 3, and a sender that stays is said to send again whatever is lost.

**Cause.** An upload has no record in the store, so the rebuilt voters do not know it. The sender's next request got "There is no job", and passed that on. So did one whose upload had expired.

**Fix.** Once `upload` has opened its job, that answer is exit 3, and `Unavailable` in Python, with or without `--stay`. A job that was deleted says so, and is still exit 5.

**Test.** `test_senders_that_stay_are_told_to_repeat_an_upload_that_the_rebuilt_voters_have_lost`. The fix costs nothing.
