# A sender that stays exits with 5 after the voters are rebuilt

**How it showed.** In the soak at 0cc5034 (`small`, seed 71002), two `upload --stay` were under way when all voters were wiped and `farsolve recover` ran.
One had sent all its rows. Both exited with 5, "There is no job", which the rule `exit_code` does not allow for an upload that nobody deleted (E1).

**What it means.** No data was lost: the job was not acknowledged, and [control.md](../docs/control.md#after-half-of-the-voters-are-lost-for-good) says that such an upload
must be submitted again. But a script is told to repeat a command by exit 3, and a sender that stays is said to send again whatever is lost.

**Open.** The cause was not looked for. The rule is left as it is, so `rebuild_voters` and `empty_workers_first` can raise this alarm again. It was seen once.
