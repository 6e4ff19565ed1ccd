# init turned guards off when the voters changed

Found by an independent check of the operator's tools.

**How it showed.** `run_models=0` became 1, like every other setting that went back to its default.

**Cause.** The settings were only in the nodes' files, which the new folder does not have.

**Fix.** They are in the plan of [2052](2052-init-parted-nodes-from-their-data.md), for each node.

**Test.** `test_settings_outlast_a_change_of_the_voters`.

**Cost.** None.
