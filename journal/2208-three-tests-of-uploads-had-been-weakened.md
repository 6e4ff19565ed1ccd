# Three tests of uploads had been weakened

**Found by** an independent reading of the tests' history.

| test | it excused | now |
|---|---|---|
| the simulation's client | any refusal of a patch whose base was cancelled, and a refused root that had a rival | A base that was acknowledged lends its matrix until it is deleted. The campaign of rivals cancels and contests the links of chains |
| `fuzz/replies.cpp` | any wait for the acknowledgement, by giving up after two polls | The impostor acknowledges after two polls, and the client must then return by itself |
| the cluster tests | two senders of one run that differ in one entry | `test_a_run_with_two_versions_of_one_entry_gets_no_job` |

None of the three has shown a bug of the system.
