# Open load cases kept patches outside the quota

An independent check of quotas found it. With a quota of 40 MB, a user opened a load case on one patch of 18 MB after another, until another user's job found no room.

**Cause.** What unfinished jobs keep of other jobs' matrices was counted by the root.

**Fix.** A job's charge lists the patches that it borrows. Together they must fit the quota, but those of one matrix are always allowed, as its root is.

**Test.** `test_open_load_cases_keep_no_more_patches_than_the_quota`.

**Cost.** One more read of etcd for a load case on a patched matrix, if its user has a quota of bytes.
