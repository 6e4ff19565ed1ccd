# Bug 28: a revoked token came back as the first admin's

Found by the review of 0cc5034.

**How it showed.** `init` writes the digest of the token in the folder's `client.toml` into the nodes' files. If that was not the first token, `token revoke` and `user remove` then succeeded, and every worker still took it for `admin`'s.

**Cause.** A node adds the token of its file to `admin` unless it is retired, and only tokens that had come from a file were retired.

**Fix.** Every revoked or removed token is retired, by the six bytes of its id. Neither a file nor `POST .../tokens` brings a retired one back. A file no longer makes another user's token `admin`'s.
Revoking an id of `admin` that the serving worker does not know retires it too, since another worker's file may name it. An id of another user, or a malformed one, is an error where it was a success.

A sibling was seen once: after the voters were rebuilt, a worker that had missed a revocation gave them its old copy, and went by it. While the voters await `recover`, a worker now first compares its copy with those
of a majority of the workers, in a majority of the sites. Until it can, it serves only `cluster` and `recover`, after asking all that it reaches: an admin must be able to force a recovery when the majority is gone for good.

**Tests.** `test_no_file_of_a_node_revives_a_token_or_makes_it_the_first_admins`; `Users.ARevokedTokenCannotBeAddedAgainAndNoRevocationSucceedsInVain`; `Users.AStaleWorkerThatIsAloneWithRebuiltVotersTakesNoRevokedToken`.

**Cost.** 8 bytes in the accounts for each revocation, for ever, so a cluster issues no more tokens after 65,536 revocations. Earlier releases kept no trace of most tokens that they revoked, so those cannot be retired now:
[the upgrade](../docs/runbook.md#restart-or-upgrade-nodes) says what to check.

## What an independent attack found

- A `recover` that did without every worker that knew of a revocation undid it for good: its copy has the higher version, and they took that when they returned.
  A worker now keeps its own revocations in whatever copy it takes, and writes them to etcd. Until one of those workers is back, nothing that runs knows of the revocation, so no protocol can refuse the token.
  Test: `Users.ARecoveryWithoutTheWorkersThatKnowOfARevocationUndoesItOnlyUntilOneIsBack`. It costs each worker one reading of etcd at its start.
- A worker that had compared its copy after one rebuild, and got no request afterwards, did not compare it after the next. Test: `Users.AWorkerComparesItsCopyAfterEachRebuild`.
- A user who is no admin still got 200 for revoking a malformed id, or another user's. Test: `test_a_users_own_revocation_does_not_succeed_in_vain`.
