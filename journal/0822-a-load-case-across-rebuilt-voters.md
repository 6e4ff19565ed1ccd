# A load case exited with 5 across rebuilt voters

Found by a tester of the operator's tools. It is a sibling of 0711.

**How it showed.** `submit --matrix-of` had opened its job when the voters were rebuilt. After `recover` its commit got "There is no job", and it exited with 5 (E1).

**Cause.** An upload has no record in the store. A submission that has a matrix begins again then, but a load case did not, since its matrix may be what is missing.

**Fix.** It begins again too, in the command and in Python. If the matrix's job is what is gone, opening the upload says so.

**Test.** `test_a_load_case_begins_again_if_rebuilt_voters_have_lost_its_upload`. **Cost:** none.

**Not explained.** A first form of the test, which wiped the voters without waiting for both commits, failed once in 19 runs on an overloaded machine, and its message was not kept.
Eight runs that moved the wipe across the opening of eight load cases, and 29 simulated ones, did not show it again.
