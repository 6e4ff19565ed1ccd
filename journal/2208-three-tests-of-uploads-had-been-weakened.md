# Three tests of uploads had been weakened

**Found by** an independent reading of the tests' history.

| test | it excused | now |
|---|---|---|
| the simulation's client | any refusal of a patch whose base was cancelled, and a refused root that had a rival | A base that was acknowledged lends its matrix until it is deleted. The campaign of rivals cancels and contests the links of chains |
| `fuzz/replies.cpp` | any wait for the acknowledgement, by giving up after two polls | The impostor acknowledges after two polls, and the client must then return by itself |
| the cluster tests | two senders of one run that differ in one entry | `test_a_run_with_two_versions_of_one_entry_gets_no_job` |

Of seeds 121 to 1100 of the new campaign, one met a patch whose lost root had been cancelled before its acknowledgement. Only a new id is left then, as the advice also says, and the client accepts just that case. In seed 166 the verdict refused an exact system as rounded.

**Still not explained** are the single failures in [0657](0657-the-watchdogs-socket-held-up-the-loop.md), [0777](0777-the-suite-overloaded-a-slow-host.md) and [0822](0822-a-load-case-across-rebuilt-voters.md), whose messages were not kept. With a whole cluster on one shared core, the race of two clients and both commits after an expiry passed, and the race also passed under ASan.
The small jobs beside a long one did not end in 330 s there.
