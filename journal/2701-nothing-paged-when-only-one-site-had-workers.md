# Nothing paged when only one site had workers

**Found by** an independent check of the operator's tools.

**How it showed.** Every submission timed out, since data must be at two sites. Yet `doctor` exited 0, and `farsolve_spare_workers` was 1.

**Cause.** The metric counted workers, whatever their sites. Its alert also needed a worker that was down, and these had been given up. The doctor checked only layouts of three sites or more.

**Fix.** The metric counts the workers outside the largest site too, and is negative for any layout that takes no job. A negative value pages by itself. The doctor calls a single site a problem.

**Tests.** `Diagnosis.WorkersAtOneSiteOnlyAreAProblem` and a case in `alert_cases.yml`, which both failed before, and `test_no_worker_is_spare_if_only_one_site_has_any`.

**Cost.** None.
