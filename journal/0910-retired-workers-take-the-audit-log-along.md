# Retired workers take the audit log along (open)

Found by an independent tester of the operator's tools.

**How it shows.** Two workers are drained and removed, one after the other and with no fault. The audit entries that those two held are gone, and `farsolve audit` names no silent worker. Replacing disks in turn does the same. Jobs and results are not affected.

**Cause.** An entry is written to its worker's disk and copied once. Nothing repairs the copy, and neither `drained` nor `may-stop` knows of it.

**Not tried.** A draining worker could hand its rings over under names of their own, so that they push no newer entries out, and `drained` would have to wait for that. Sending them again whenever a keeper changes would move every ring across the links at each fault.

**Test.** `test_the_audit_log_outlives_workers_that_are_retired_one_by_one` is expected to fail.
