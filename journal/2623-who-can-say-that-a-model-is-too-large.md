# Witnesses to a model's size were too few, or never enough

**Found by** an independent check of [2604](2604-a-small-worker-failed-a-sound-model.md), in two ways.

- On two workers of 4,000 and 3,999 MB, a model that crashed after a refused allocation never failed. It took two witnesses, and the smaller worker did not count.
- Two workers of eight failed a sound model, if they were a quarter of the others' machine, or had a lower `model_memory_mb`. Only memory for each thread was compared.

**Fix.** Total memory breaks ties. Each worker that lacks memory is left out for the rest of the job. That fails once half of the workers, or four, have been witnesses, or while most are live and none of those is left.

**Tests.** `test_model_memory.py`, and `AMinorityWithALowerLimitOnMemoryFailsNoJob`.

**Cost.** Up to two more epochs for a model that is too large.

**Left.** Four workers with a lower setting still convict it, since workers do not publish that limit.
