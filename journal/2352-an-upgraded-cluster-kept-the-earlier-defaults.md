# An upgraded cluster kept the earlier defaults

Found by an independent check of the upgrade.

**How it showed.** After an upgrade from 35cd599, eight jobs ran at once and not 256. After one `init`, the earlier release refused its files.

**Cause.** `init` wrote out every setting, so a default could not be told from a choice.

**Fix.** It writes only what differs from the default, and the three settings that size a worker. A file that has all the settings of format 1 or 2 is read without the two defaults that have changed since.

**Test.** The last two of `test_replanning.py`.

**Cost.** Whoever chose exactly the earlier default must choose it again.
