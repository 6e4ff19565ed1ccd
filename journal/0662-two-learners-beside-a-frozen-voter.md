# Two replaced voters evicted each other beside a frozen one

Found by the review of 0cc5034.

**How it showed.** With one voter frozen and two wiped, neither of the two ever voted again, in about half of the runs. A cut site then ended the quorum.

**Cause.** etcd has room for one learner, so a voter that waited for that place evicted a learner that had not started in 20 s.
But a joining etcd first asks the members for their list and for their versions, and a frozen one costs it 10 s each time.
If only the other's etcd was frozen, and not its supervisor, the wait had no end.

**Fix.** A learner keeps its place, for up to two minutes, while its supervisor answers. And a supervisor closes a connection whose first `GET` its etcd has not answered in 5 s.

**Test.** `test_two_wiped_voters_are_replaced_beside_a_frozen_one`, with a frozen node and with a frozen etcd.

**Cost.** A learner that hangs under a live supervisor holds the next one up for two minutes, not 20 s.

**What an independent attack found.** Nothing. Both tests fail without the fix, and the limit of 5 s does not cut off the copy of a database, which is no `GET`.
