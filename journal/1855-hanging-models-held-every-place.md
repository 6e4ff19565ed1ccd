# Hanging models held every place

**Found by** an independent check of models.

**How it showed.** Three models that hung as they opened kept all others from being tried, even after `cancel`. A sweep that hung kept another user's tiny job queued.

**Cause.** A worker had three places for trials, and nothing but the limit of CPU time ended one. The spare place for a user with nothing running was only for low-rank jobs.

**Fix.** A trial lasts only while its asker says every second that it is wanted, and the commit stops asking when its job is cancelled or deleted. A program can now be stopped while it opens.
A trial that finds no place in three seconds runs on a compute thread, which a program cannot keep; each user still has two at most. While any model's job runs, every kind of job has the spare place.

**Test.** `test_trials_that_hang_hold_nobody_up_and_end_with_their_jobs` and `test_a_sweep_that_hangs_leaves_a_place_for_other_users`.

**Cost.** A message and a read a second, for trials that last longer than one.
