# A certificate expired under a running node

Found by the review of 0cc5034.

**How it showed.** The coordinator's certificate expired. Jobs kept recovering, all nodes showed as live, and `may-stop` refused the restart that would mend it.

**Cause.** The node kept its open connections, and so its role, but a worker that had restarted could not connect to it.

**Fix.** A worker or voter stops within a second of its certificate's expiry, and its log says why. The others carry on without it.

**Test.** `test_nodes_stop_when_their_certificates_expire_and_the_others_carry_on`.

**Cost.** If all certificates expire together, running jobs stop then, and not at the first lost connection. A clock that jumps past the date stops its node.

**Not covered.** A node goes by its own clock. If that is behind, its peers refuse it for so long before it stops.

## What an independent attack found

Nothing, by reading the way that a worker and a voter stop, and their restart by systemd.
