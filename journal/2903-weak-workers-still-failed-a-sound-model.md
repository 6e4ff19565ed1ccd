# Weak workers still failed a sound model

**Known** from [2620](2620-a-slow-worker-failed-a-sound-model.md) and [2623](2623-who-can-say-that-a-model-is-too-large.md): four workers with a lower `model_memory_mb`, or two slow ones.

**Cause.** Witnesses were counted, and nothing said how they compared with the rest.

**Fix.**

- Workers publish their limit on memory, and it comes first in the ranking that says whose word counts.
- A worker that runs out of time is left out. All workers then evaluate the same part, and the job fails if most run out of time, or if no live one is left.
  A witness that manages the part now was not slow, and two of those fail the job. So a program that hangs only outside whole parts does not cost an epoch for each worker.
- The trial and b ask four workers from all over the cluster, in place of neighbours, and all must lack time or memory.

**Tests.** In `computed_test.cpp`: `HalfOfTheWorkersWithALowerLimit…` and `TwoSlow…`, and for the other side those with `Hangs`.

**Cost.** A model that hangs at its trial takes up to 30 s longer than the limit to fail, in place of 10. One that hangs only outside whole parts takes two more trials.

**Left.** It is a sample: if all four that the trial asks are slow, though most others are not, the job fails at its commit. An expected failure shows it.

An independent check found one more case. A fault during compression names no part, so the slow worker is asked for part 0, manages it, and counts as unexplained. Two such workers still fail the job. Another expected failure shows it. The report would have to name the rows and columns that ran out of time.

Workers of an earlier release publish no limit, and so rank lowest. During a rolling upgrade, small upgraded workers can therefore still fail a model, as any small worker could before 2604. That was left.
