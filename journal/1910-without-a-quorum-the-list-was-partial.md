# Without a quorum the list was partial

An independent check of outages found it. With most voters down and one job unfinished, `list --state solved` exited 0 with nothing.

**Cause.** The worker answered with the unfinished jobs that it remembered.

**Fix.** A list needs a quorum. So do the commands for groups, which use it.

**Test.** `test_without_a_quorum_there_is_no_partial_list`.

**Cost.** During an outage, paused jobs are shown only by `status` and the dashboard.
