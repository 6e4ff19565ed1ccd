# The baseline

Commit `3cd7ec8`, tagged `baseline`, is the first that takes a job from upload to verified answer. Later versions
are timed against it: `bench/run peers --baseline PATH` takes a build of it.

It already has what the design asked for from the start: FP32 as the first attempt, replay, snapshots and banded
triangular solves. It lacks oneDNN and split bf16, the chain for multipliers, tile moves, and more than one job at
a time.

Its first times on separate one-core machines, 25 to 40 ms, one run each, in seconds. These builds were a few fixes
past the tag, none in the engine.

| | load | factor | refine | solve |
|---|---|---|---|---|
| 16 machines, `random`, n = 32,000, FP64 | 5.9 | 50.7 | 4.1 | 61.0 |
| 16 machines, `dam`, n = 32,000, FP32 | 2.9 | 28.9 | 6.0 | 38.1 |
| 64 machines, `random`, n = 64,000, FP64 | 6.7 | 176.6 | 9.0 | 192.5 |
| 64 machines, `dam`, n = 64,000, FP32 | 3.1 | 87.8 | 9.3 | 100.3 |
