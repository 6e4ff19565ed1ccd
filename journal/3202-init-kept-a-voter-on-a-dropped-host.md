# `init` kept a voter on a dropped host

**Found by** an independent check that followed the manual.

**How it showed.** One of a site's first two hosts was replaced in the inventory. `init` exited with 0 and planned its voter at the old address, so the cluster stayed at seven voters of eight.

**Cause.** It compared only the workers with the inventory. The voters come from the list in every node's file.

**Fix.** Every voter's host must be in the inventory. Otherwise `init` changes nothing, and points to the steps that change the voters.
Moving the voter by itself was not built: voters with different lists ignore each other, so installing those files one by one would split the cluster. A warning would be lost among a line for every node.

**Test.** `test_a_host_with_a_voter_is_dropped_only_by_changing_the_voters`.

**Cost.** A host that keeps only its voter must stay in the inventory, and gets a worker's file that nobody starts.
