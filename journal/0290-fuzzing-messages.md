# Fuzzing what nodes say to each other

**Problem.** Frames have checksums and peers have certificates, so the handlers believed every number. Reading them showed
many places where an index from a message selected memory. A target that feeds bytes to a handler finds none of these: a
`Contribute` means something only to a worker that has a plan, finished tiles and a gathered slab.

**Options.**

| design | what happened |
|---|---|
| one worker, with the fuzzer as its coordinator | not built: the harness would be a second coordinator, and replies would go unfuzzed |
| a simulated cluster lives a story, and the input picks up to 4 messages to change | 66 runs in 150 s on the unchecked code. One finding: a `PartRows` without its payload was copied from a null pointer |
| the same, with no tracing of comparisons and up to 24 messages | still about 1 run a second: the profile had been flat, with comparisons at 13% and the kernel at 19%. Inputs stayed near 50 bytes, so a run changed only 4 |
| the same, and a short input is padded from its own hash, to 32 messages | kept: 27 changed messages a run |

At one run a second, coverage hardly guides anything. These two targets are closer to a structured random test that keeps its best seeds,
and in the ten-minute runs libFuzzer never let an input grow past 4 bytes (`-len_control=0` is set since). Messages are changed without their schema, through
`UnknownFieldSet`, so a new message is covered as soon as a story sends it.

**The checks** came from reading, not from the fuzzer, which then found no memory error behind them. There are two layers.
Every signed 64-bit number in any message or record must be within ±2^54, by reflection in one function: that ends overflows in
sums, which were two of the three findings in segments. Then each message that selects something is checked against the layout.

**Assertions stay.** A share with a row too few, or a row that wins twice, is in range and still wrong. The engine finds out later, on a compute
thread, and stops the process. Turning that into an error would leave tiles half updated, so it stays; each run is a child process, whose
coverage is copied back, so that libFuzzer can go on. In ten minutes 38 of 348 runs ended so.

**Wrong guesses.** Two checks were too strict, and unit tests said so: blocks may have negative indices, and a slab may be allocated before the
scaling is known. Two targets at first tested nothing and still passed. The HDF5 helper could not start under ASan, because of its own limit on memory, and then could
not open a memfd; 950 runs a second was too good, and the list of covered functions showed why. The `replies` target used 11 s of processor in ten minutes, since the client
waits for a worker whose health it cannot read. Look at a new target's coverage and processor time before believing it.

**Not measured:** what the reflection costs a message.
