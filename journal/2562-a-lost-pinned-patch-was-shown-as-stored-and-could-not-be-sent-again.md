# A lost pinned patch was shown as stored and could not be sent again

**Found by** an independent check of the core.

**How it showed.** Six disks of eight took a pinned patch. `status` called it stored, and repeating its job succeeded and restored nothing.

**Cause.** Only cached patches were looked at, and only a root's job took its parts again after its end.

**Fix.** Both now treat a patch like a root.

**Test.** `Matrices.APinnedPatchThatIsLostIsShownSoAndTakenAgainFromItsJob`.

**Cost.** One inventory for each pinned patch, when the workers have changed and all are live.
