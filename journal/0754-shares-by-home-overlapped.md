# Shares by home overlapped, and b was added twice

**Found by** a tester of the clients.

**How it showed.** A worker was down while three machines ran `upload --example --share home --rhs-out`, and back for the fourth. Every command exited 0, and x was that of a b with 147 entries doubled.

**Cause.** Stand-ins take a dead worker's parts, so the shares overlapped. That is harmless for A, but `commit` adds the files of b.

**Fix.** The first such sender leaves a checksum of the homes in the job's record. One that is told other homes, after a crash, a drain or a join, is refused with exit 4 and writes no file.

**Test.** `test_shares_by_home_are_refused_once_the_homes_have_moved`.

**Cost.** One field in the record, and one write for such an upload. After a change of workers it must be begun again under another id.

## What a second tester found

Senders that stayed, and began again after their upload had expired, chose new shares and kept their old entries of b as well. They are now refused with exit 4 if any home has moved:
`test_nor_does_a_sender_that_begins_again_take_another_share`. So a job whose senders go by home, and that loses its input with a worker, must be begun again by hand.

The checksum also expires with the upload, and the files of b do not. So `commit` now refuses a file that shares some entries with those before it, all bit for bit, and not the others:
`test_shares_of_b_that_overlap_are_not_added`. Loads that really are like that must be added up beforehand.

## What a third tester found

**How it showed.** The upload expired between two machines' shares, and the workers changed then, so some rows were in no file. With the gaps in A filled by `--only-missing`, the commit succeeded with zeros in b.
So it did if a file was left out, or given twice.

**Cause.** A zero in a file did not tell whether its row was in the share.

**Fix.** The .npy files of `--rhs-out` and `example --share` have a comment in their header, which numpy ignores: the example, its seed, the number of rows, and the sum of a 64-bit hash of each row's index.
`commit` is exit 2 unless those add up to each row once. Other files are added as before.

**Tests.** `test_shares_of_b_that_leave_a_gap_give_no_x`, which is the tester's case, and `test_the_shares_of_b_must_have_each_row_of_one_example_once`.

**Cost.** The numbers of such a file may begin at byte 256. With `--share`, `--rhs-out` takes only .npy: a fourth tester showed the gap again with `--share I/N` and Matrix Market files. Shares cannot be completed by files of another origin, unless they are added up beforehand.
