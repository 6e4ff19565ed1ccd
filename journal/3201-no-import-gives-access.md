# A forced recovery needs the key, and no import gives access

**Found by** an independent check of the known issues. They were left by [2502](2502-a-revoked-admin-could-order-a-recovery.md), [2956](2956-retired-workers-ended-a-doubt.md) and [2971](2971-an-automatic-import-revived-access.md).

**How it showed.** A revoked admin could run `recover --force`, and was then the only one whose token worked. Importing workers that had been removed ended the suspension, and revived a token. A cluster whose accounts had never changed took an imported worker's, revoked tokens and all.

**Cause.** The survivors cannot know which tokens are valid, yet a token gave the order. And five fixes in a row (2507, 2512, 2956, 2970, 2974) had tried to count when enough disks were back to end the suspension, by rosters that can be of any age.

**Fix.** Two invariants.
- An order that does without disks which may know more is signed with `ca.key`, over the token that gives it. Nodes check that against the certificate which they have anyway.
- Such a founding ends every share and suspends every other token, for good. An import takes only revocations from its workers. The counting is deleted, and so is the suspending of readers.

| option | why not |
|---|---|
| A recovery secret of its own from `init` | Every existing cluster would need new files before its disaster, and there would be two things to keep safe |
| The key for every `recover` | While the cluster serves, or a majority and the voters are there, tokens are known. `--without` and `--import` are routine then |
| A challenge against replays | The signature is of no use without its token, and who had both could have copied the key |
| End the suspension once every disk is imported | The survivors may not know every disk, and one that is lost makes it last for good anyway |

With `encrypt` at 0 there is no key and none is asked for, since anyone can then pass for a node.
Stored records may still have suspended readers. They count as readers only if an earlier release had ended their doubt.

**Tests.** `ReturningWorkers.AreNotGivenUpByAnAdminWhoLacksTheKey`, `Imports.*EndNoSuspension`, `Imports.BringNoToken*`, `LostKnowledge.AForcedRecoveryEndsAllAccess*`, and `test_a_forced_recovery_needs_the_key_and_revives_no_token`.

**Cost.** After a forced recovery an admin renews each token, and owners share again, even if all the workers come back.
