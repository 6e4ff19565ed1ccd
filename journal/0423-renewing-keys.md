# Voters publish when their certificates expire

The renewal had been tested on two nodes of an idle cluster. Now a test renews all nine of a packaged cluster under a running job, as docs/deploy.md says, compares the
certificate that each node then shows, and replaces the authority as docs/security.md says. Both procedures worked at the first try.

What was missing was a way to see that a renewal is complete. The doctor and the alert knew only the workers' certificates, so an operator who forgot the voters got an all-clear, and
would have lost the quorum on the old date. Voters serve no API, and the firewall keeps workers from their supervisors' port. So each voter writes its date to etcd
when it starts, and the doctor and the coordinator's metrics read it.
