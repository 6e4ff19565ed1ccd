# Ending a group took a job of another

**Found by** an independent check of the core, with no fault.

**How it showed.** An interrupted upload was in the group `old`. While `delete --group old` worked, its id was submitted in the group `new` and acknowledged. That job was then deleted.

**Cause.** The client listed the group once, and ended each job by its id. An upload keeps its `created_at_s` when other numbers take it over.

**Fix.** Each cancel and delete names the group, and the write holds only for a job that is in it. The client passes over the others, and over uploads that have expired meanwhile.

**Test.** `test_ending_a_group_spares_an_id_that_has_gone_to_another_meanwhile`.

**Cost.** One more read of etcd for each job of the group.
