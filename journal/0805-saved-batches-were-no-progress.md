# Saved right-hand sides did not count as progress

Found by an independent tester, by reading.

**How it showed.** A job that saved more right-hand sides under each coordinator was still set aside when the fourth was lost, as if it had killed them at one place.

**Cause.** `note_progress` knew only new attempts and new steps, and [0650](0650-solved-right-hand-sides-start-again.md) had added a third kind of checkpoint.

**Fix.** More right-hand sides in the saved batches count too. Those that are solved but unsaved do not.

**Test.** `Blame.NewlySavedRightHandSidesAreACheckpoint`, which fails without the fix.

**Cost.** A job that kills its coordinators, but saves a batch under each, is not set aside. The same holds for one that finishes a step under each.
