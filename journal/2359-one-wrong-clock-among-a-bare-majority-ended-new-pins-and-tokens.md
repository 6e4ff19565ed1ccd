# One wrong clock among a bare majority ended new pins and tokens

Found by independent checks of the core and of the operator's tools.

**How it showed.** Three workers of five came back, and one clock was days off. If it was slow, pins that it began ended when the others returned. If it was fast, it refused valid tokens, and its new pins and tokens lasted days too long.

**Cause.** No time can be confirmed then, but the cluster serves, and each worker went by its own clock.

**Fix.** Until a time is confirmed, a worker goes by the middle one of the live workers' clocks. The coordinator asks for them anyway, and any other worker does if it is far from the coordinator's guess.

**Test.** `test_one_wrong_clock_among_a_bare_majority_begins_no_pin`.

**Cost.** One small request to each live worker, from each worker in such a dispute.

**What is left.** If half of the live clocks or more are wrong, the guess can be too. A tie goes to the later time, which loses no pin.
