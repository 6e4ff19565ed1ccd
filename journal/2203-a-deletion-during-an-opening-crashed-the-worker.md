# A deletion during an opening crashed the worker

**Found by** reading every source file of `node`, `control` and `matrix` for lookups that may have failed, and for references that are held across a wait. It was the only find.

**How it showed.** A library opens a job again whose pinned matrix has lost a part, and the job is deleted at that moment. The worker divides by zero.

**Cause.** `Uploads::create` refused a deleted job, and then asked for the lost parts. That write returns a later reading, here the tombstone with n = 0, and the plan was made from it.

**Fix.** The later reading is checked too.

**Tests.** `MeantJob.AJobThatIsDeletedWhileItIsOpenedAgainIsAConflict`. The simulation has a new campaign of rivals for one id, cancels and deletions, in one request and in parts, also along chains of patches. `scripts/sanitize` runs it under ASan and UBSan.

**Cost.** None.
