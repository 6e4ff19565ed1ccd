# One slow clock ended new pins while half of the workers were down

Found by an independent check of [2359](2359-one-wrong-clock-among-a-bare-majority-ended-new-pins-and-tokens.md).

**How it showed.** After a power cut, a site with two of four workers stayed down. The first worker back was ten days slow. Pins of two days ended when the site returned.

**Cause.** The workers compared their clocks only if over half were live, but half may serve.

**Fix.** With just half, they go by the middle clock too. They confirm no time.
That made `test_clocks_that_are_hours_apart…` fail: among clocks that all differ, the middle one depends on who is back first. So an inherited time yields only to a clock that half of the live ones share.

**Test.** `test_one_wrong_clock_among_a_bare_majority_begins_no_pin`, with six workers.

**Cost.** If one of two live clocks is fast, both workers answer a token that has expired by that clock with exit 3, until others return.
