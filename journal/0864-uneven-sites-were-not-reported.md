# `doctor` and `cluster` hid the refusals of uneven sites

**Found by** an independent tester.

**How it showed.** A third site for a cluster of 3 and 1 workers stopped all new jobs, and `doctor` found nothing wrong. And a worker that was killed, and then kept out of another site, stayed listed as live at its old one.

**Cause.** Only a submission judged the layout. The heartbeats of the worker that waited kept its old entry live.

**Fix.** `doctor` reports the layout as a problem, and the worker marks its old entry as down.
The third site is still let in: workers that return in any order, such as 3, 1, 1 and 1, would otherwise keep each other out for good.

**Test.** `ASiteThatIsTooLargeForNewJobsIsAProblem` and `test_a_worker_that_is_kept_out_of_another_site_is_not_listed_as_live`. Each fails without its half of the fix.

**Cost.** None.
