# A forked child waited for the count of cores

**Found by** `test_children_that_are_forked_while_parts_are_being_sent_find_nothing_locked`, which failed in one whole run of two. The first child that it forked never ended.

**Cause.** [Keeping to a cgroup's quota](4845-here-planned-beyond-its-cgroup.md) read that quota in a function's static variable. A sending thread is the first to need it, and holds the variable's guard while it reads three files. A child that is forked meanwhile inherits the guard without the thread. The bug was in no release.

**Fix.** The quota is an atomic with a constant initialiser. Two threads may both read the files, which does no harm.

**Test.** `test_nor_does_one_that_is_forked_while_a_sending_thread_first_counts_the_cores` holds the thread in that reading, and forks. The child hangs without the fix. We have no stack of the first failure, so that it had this cause is an inference.

## Other things that the whole runs showed

- In its first seconds, a new cluster answers a load case with 503, until it has the records of its matrices. Clients repeat that, but `test_a_load_case_holds_its_matrix_while_one_part_of_b_crawls_in` opens its load case by plain HTTP, and failed once. It now waits for the cluster first.
- `test_a_wrong_block_is_named` expected the wrong block to begin at row 0, but the library asks for blocks in any order. It failed once, with a true message about row 1. A test of its own now requires the message to name a block that was really asked for.
- At the full size, every coordinator of one build crashed in `Run::update_progress`. The build was at fault: its headers had changed while one object was being compiled. A clean build did not crash.
