# Voters vouched that should not have

Two leads from an independent tester of [0960](0960-two-histories-were-spliced.md), by reading. Both were then shown in the simulation, and neither with real etcd.

**How it showed.** A voter started etcd although only four, itself included, were in good standing and had shown a log that went with its own. It might have held a lost history.

**Cause.** The fifth was counted by mistake, in one of three ways.
- It had just heard that its disk was rolled back, perhaps from this very question, but answered as a member until its own turn came, half a second later.
- It had been condemned between the two questions, about its standing and about its log. It then showed no entry, which contradicts nothing.
- Its answer was an error, as from a disk that fails or a connection that breaks. Any error within a second was taken for the refusal of an earlier release.

**Fix.** A voter that knows it is rolled back answers as stale at once. The answer about its log says so too, and then counts neither for nor against.
Only the refusal of a type of request that is not served counts as an earlier release's. Its words have been the same in every release.

**Tests.** In `Witnesses`: `ADiskThatKnowsItIsRolledBack…`, `ADiskThatIsFoundOutBetweenTwoQuestions…` and `AVoterThatFailsToShowItsLog…`. All fail without the fix.

**Cost.** A start that needs such a voter waits, until that one has been taken in again or another is up. Its disk is among the faults, so no start waits while at most three voters have one.
One more field in `CommittedEntry`, which earlier releases ignore.
