# Given-up workers imported themselves

**Found by** an independent check of the operator's tools. [2500](2500-removed-workers-founded-without-the-members.md) caused it.

**How it showed.** Once any worker had been retired, half of the others came back after `recover --without` with no import.

**Cause.** A root names removed workers too, since they may join again. So each passed for a founder.

**Fix.** A worker that the root does not name orders its own import only if one that it knows as removed is a member now.
Noting the absence of removed workers in the root was considered. Stored roots lack it, and it would have to be kept for as long as any worker is given up.

**Left.** If the retired worker has joined again while the given-up ones were down, they still import themselves. No data is lost by that.

**Test.** `Imports.AreNotOrderedByWorkers*`.

**Cost.** Members that were left out need `--import`, if the removed workers are removed again and the voters start anew before they return.
