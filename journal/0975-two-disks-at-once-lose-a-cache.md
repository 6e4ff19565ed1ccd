# Replacing two disks at once can lose a cached matrix

Found by an independent tester. **Open.**

**How it shows.** `may-stop A B` says yes, and both disks are replaced. `--matrix-of` then exits 5 for jobs that had ended, and A must be sent again. No job or result is lost.

**Cause.** The matrix of a job that ended before it got parity has two copies. `may-stop` asks whether caches can spare one worker, however many are named, since a restart keeps the disk.

**Why it is open.** `may-stop` cannot tell a restart from a new disk. If it objected, almost any two workers could not restart together for a day after a job. A fix needs a third copy on demand, or a new option.
The runbook now says to replace one disk at a time, which is no fix.

**Test.** `ACacheOfTwoCopies.OutlivesDisksThatAreReplacedInPairsAsSoonAsThatIsAllowed`, expected to fail.
