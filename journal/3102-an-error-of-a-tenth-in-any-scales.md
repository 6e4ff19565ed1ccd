# An error of a tenth is a refusal, whatever the scales

**The problem.** With overstated `--scales`, a dam with float32 loads got an x that was 2,831% off, and its own estimate said so. It had been [left open](2672-an-x-far-under-its-stated-sizes.md), because a sound patch test has the same numbers.

**The decision.** Refuse both, and name the way out for the patch test: `--entry-error 0`. A new option would have said no more than that one does.

**What failed.** Refusing by the estimate alone made 7 of 1,968 systems depend on the method. Where rounding swamps x, the corrections stop early, so the estimate was 2·10⁻¹¹ with one set of factors and 2·10⁷ with another.
What the entries' errors can do now counts too, as it does without scales. That leaves one such system, whose error is 9.9% or 10.1%.

**What it costs.** Scales no longer lift the refusal of unknowns that the entries swamp. A patch test with a stated error needs `--entry-error 0` instead.
