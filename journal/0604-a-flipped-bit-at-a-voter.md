# A flipped bit in one voter's database

Found by the review of 0cc5034.

**How it showed.** One bit in one voter of eight made a transposed job solve the other system, gave an id a second result, or turned a solved job
into a running one. A worker that rewrote the record spread the damage to all voters.

**Cause.** etcd has no checksums on its database. Each voter answers reads, and judges a transaction's conditions, by its own, and workers believed the first answer.

**Why not a checksum on each value.** It cannot show a key that is missing or a tombstone that is lost, and cannot cover a revision, which is not known when the value is written.
Worse, a voter that has once misjudged a condition holds entries that are intact and out of date. Old data would also have needed a second mechanism.

**Fix.**
- No answer is believed until more voters than a minority give it for the same revision (`CrossCheck`). That holds even if a whole minority is damaged alike.
- Each commit puts a receipt, with a random number and whether its conditions held. Confirming it shows that the outcome is true, and is of this commit.
- A worker's look at the cluster takes one voter's word only while it repeats what was confirmed, and for 20 s at most.
- Each supervisor compares its database with the others' (`DatabaseCheck`). It leaves only if a majority of all the voters agree against it, no other voter
  is being replaced, and it has the turn. Its files go to `damaged-etcd/`.

No value changes its form, so old data is protected from the first read, and `etcdctl` works as before.

**Tests.** `cross_check_test.cpp` damages the values, keys and revisions of three voters. `test_voters.py` flips bits in real databases, of stopped voters and of a running leader.
The simulation missed this because all its voters shared one history, which no fault could touch. Now a voter can have its own: `*DamagedVoters`.

**Cost.** With eight voters, a commit or a peek takes three more reads and one more round trip between sites, and a worker must reach four voters itself.
A commit that only reads now writes a few bytes and raises the revision. Each supervisor reads a page from another voter every two seconds.
Without a quorum, the status of an unfinished job may take half a second longer. There are two new kinds of key: `receipt/NODE` and `damaged`.

**What an independent attack found.** No false answer got past the vote. But the damage could multiply: once etcd has cut its log short, after 10,000 writes,
a voter that is new or far behind is sent the leader's database. No test had run that long.
- With the leader and one follower damaged, the follower was replaced every 6 s without end, each time with the leader's damage, and kept the turn from it.
- With a damaged leader and three wiped voters, four ended up with the same damage for good, which is enough to confirm it.

Now whoever sees more than a minority agree against the leader moves the lead to one of those, at the cost of an election. A database that was sent to a running voter
is compared in haste too, and in that round never with the leader's. Tests: `database_check_test.cpp`, and the two on copies in `test_voters.py`.

A sound voter that was behind just before and just after a cut of ten minutes also replaced itself. Now only the time in which it was asked counts.

It still takes time to find damage in a large database. If three voters are sent a copy before any comparison has reached it, half of the voters are damaged, which is more than is promised.
