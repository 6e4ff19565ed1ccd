# Voters without a leader were asked too often

Found by the test suite.

**How it showed.** `Members.VotersWithoutALeaderAreNotStormed` counted 1,204 calls in ten seconds, and allows under 1,200.

**Cause.** A worker asked all eight voters for their status each second, and repeated its heartbeat every 0.2 s: 14.7 calls a second, where 15 are allowed. Which side of the limit a run fell on depended on the phase of its calls.

**Fix.** Once each voter has refused a call twice, it is repeated every 0.3 s. **Test:** the one above, unchanged.

**Cost.** Up to a tenth of a second more to notice the end of an outage that has lasted two seconds.
