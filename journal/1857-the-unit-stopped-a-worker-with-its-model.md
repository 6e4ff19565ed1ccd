# The unit stopped a worker with its model

**Found by** reading the unit against systemd's manual.

**Cause.** Without `OOMPolicy`, systemd stops a service when the kernel kills any of its processes, and a model is made to be the first victim. `mincore`, which the store calls, is not in `@system-service`.

**Fix.** `OOMPolicy=continue`, and `mincore` in the filter.

**Test.** `test_the_service_unit_keeps_a_worker_whose_model_ran_out_of_memory` reads the unit. Older tests run `systemd-analyze verify`, and start the sandbox under the unit's filters of calls and namespaces.
No worker has run under systemd itself, so its protections of mounts are untried with the sandbox.

**Cost.** None.
