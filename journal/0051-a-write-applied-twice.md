# A write that may be applied twice

**Problem.** A paused voter accepts a request and says nothing. Failing over quickly means sending the same
transaction to a second voter while the first may yet apply it. The second copy then fails its condition,
and the writer cannot tell its own write from a rival's: it would append an attempt twice, or take its own
published result for being fenced.

**Options.** Wait out each voter and report every doubt as unavailable: one paused voter stalls a job.
Compare the stored value with ours: wrong as soon as another write follows. Keep a key for each request:
these need collecting.

**Choice.** The next voter is asked after 0.5 s, and a job's record keeps a random mark of each of its last
32 writers. A writer whose condition failed looks for its mark; if more than 32 have written since, the
answer is unavailable. An update starts from a local read, because the write's condition confirms it; only
a refusal needs a round of its own.

**Evidence.** Three racing writers add 1 two hundred times in the simulation with 30% of the replies lost,
and reach exactly 200; without the marks that test fails. Against real voters under five minutes of faults,
8,129 additions were confirmed, one was reported as unknown, and the counter read 8,130.

The simulation replaces only the transport under the client, so this failover code is the code it runs.
2,000 seeds of 24 jobs under crashes, pauses and partitions passed; CI runs 40.
