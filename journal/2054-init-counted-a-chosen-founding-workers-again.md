# init counted a chosen founding_workers again

Found by an independent check of the operator's tools.

**How it showed.** After `init --renew`, a cluster with Slurm's hosts in its inventory waited for workers that had never run.

**Cause.** `init` could not tell its own count from the operator's choice.

**Fix.** The plan notes what `init` counted, and only that value is counted again. `--set founding_workers=0` goes back to counting.

**Test.** `test_founding_workers_are_counted_only_if_nobody_has_chosen_them`.

**Cost.** Whoever has chosen a value must raise it when the cluster grows.
