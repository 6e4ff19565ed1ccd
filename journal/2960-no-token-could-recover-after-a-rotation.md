# No token could order a recovery after a rotation

**Found by** an independent check of the operator's tools. [2502](2502-a-revoked-admin-could-order-a-recovery.md) caused it.

**How it showed.** The admin replaced a token while two workers of five were down, and then the other three were lost. The old token was refused, and so was the new one.

**Cause.** While recovery waits, a worker took the voters' revocations, but not their tokens.

**Fix.** The voters' copy counts like a worker's: the later one wins, with the revocations of both.

**Test.** `ReturningWorkers.TakeOrdersFromATokenThatOnlyTheVotersKnow`.

**Cost.** One more read of etcd every 3 s at most, at a worker that is asked while recovery waits.
