# A piece that contradicts the log halts the engine, not the worker

**Problem.** A share with a row too few, or a row that wins twice, is in range and still wrong. It stopped the process at an assertion
(entry 0290), and with it every other job on that worker. The fuzzer of messages ended 53 of 587 runs at one of five assertions.

Reading for this showed something worse. The coordinator took winners from a worker's pulse after checking only their range, and
committed them. Every worker of every later epoch would then have met the assertion, since the checkpoint is where they all start.

**Options.**
- Check each piece on arrival, and ask again. How many rows a share has depends on winners that may not have come yet, so this cannot
  be done without holding pieces back.
- Let the assertions throw. They ran on compute threads, with a tile half updated. That is why entry 0290 kept them.
- Check on the engine's thread, just before the operation that uses the piece is started. All sizes are known by then, and no tile has
  been touched. Chosen: six comparisons, and a bit for each row in the log.

The engine then sends and starts nothing more, finishes what it has started, and fails the coordinator's polls. So the worker is left out
as if it had gone down, and no new message or state was needed. The log's own check covers pulses, plans and checkpoints alike.

**Tests.** Engines on a table get a share, multipliers, a lent tile and a returned tile with a row too few, and winners with a row that has
won. One must halt, and the next epoch must give right factors with every tile kept, the halted engine's too. A simulated cluster whose
first share arrives empty solves its job with one recovery.

**Fuzzed again.** Four seeds of `node_messages` made 242 runs, with 6,644 changed messages. None stopped in the engine. Two stopped the
coordinator, at a survey that lacked a row; that is now an error of the epoch too, with a unit test but no further fuzzing.

**Not done.** The worker that is left out is the one that noticed, which need not be the one at fault. Wrong numbers of the right shape
are still found only by the gate. So few runs are a sample, and the fuzzers still let assertions pass.
