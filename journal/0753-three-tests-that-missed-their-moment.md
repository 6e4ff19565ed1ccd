# Three tests that missed their moment

**Found by** the test suite. In each, the system did the right thing and the test did not see it. Each was replaced by one that demands as much, and a tester who had not written them checked that.

| test | why it failed | now |
|---|---|---|
| `test_a_job_survives_a_kill_in_any_other_phase` | It polled `status` for a phase of 0.9 s. With 300 ms between sites, one `status` takes longer than that, since [answers are cross-checked](0604-a-flipped-bit-at-a-voter.md) | It reads the phase from the coordinator's log, so the kill also comes nearer to the phase |
| `test_a_running_job_says_what_it_is_doing_and_its_bar_never_falls` (bug 57) | The same, and progress is then reported every 1.2 s instead of 0.6, while the refinement takes 2 s | Eight clients watch in turns, and the disks are slowed for the refinement. The bar must not fall between any two looks of which one ended before the other began |
| `test_a_worker_that_answers_while_it_hangs...[disk]` | It demanded a recovery. But an append now [reads a header back](0602-a-dead-disk-vouched-for-its-pieces.md), so the hang is found during the upload, and the job starts without that worker | The case `data` lets only large reads hang, and demands the recovery as before. The case `disk` stays, and accepts either |

**A cost that the third shows.** An upload that meets a hung disk waits until that worker is marked down, 7 to 11 s in this test.

**Two more,** under overload. `KeyValueContract.RangesAreSorted...` counted revisions after writes without conditions, which the contract allows to be applied twice; they now have conditions.
And `System::with_doubled_matrix`, the simulation's rival, overflowed for entries near 1e308 (seed 900009); such a matrix is now negated instead.
`holders_of_first_row`, in `test_deferred_parity.py`, failed when a segment was collected between its listing and its reading. Such a file now counts as not holding the row.
