# A lowered `founding_workers` was ignored

**Found by** an independent check of the operator's tools.

**How it showed.** A cluster that had shrunk, and had followed the runbook, stayed `recovering` after the loss of its voters, with every worker live.

**Cause and fix.** The founding took the larger of the setting and the first worker's plan, which lives for ever. It now takes the plan only if the setting is absent.

**Test.** `Founding.GoesByALoweredFoundingWorkers`.

**Cost.** The first plan no longer makes up for a setting that is too low.
