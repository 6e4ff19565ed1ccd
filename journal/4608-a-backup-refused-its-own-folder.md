# A backup refused the folder that it had just made

**Found by** an independent test of the command line.

**How it showed.** On a share that shows another owner, as NFS does for root, `backup` said that its own new folder was in the way.

**Cause.** The check against another user's folder compared its owner with the process's user.

**Fix.** A folder that the command has just made is its own. One that is left from before must have the owner that a new file beside it gets.

**Test.** `test_a_backup_goes_to_a_share_that_shows_another_owner`.

**Cost.** None.
