# Four ε was inside the noise

**Found by** the log of a hundred load cases on `dam` 250,000: 14 of 50 batches took a second exact pass, which cost all of them 17 s.

**Cause.** An x that near passes leave above 4 ε takes [a further, exact step](4000-one-exact-pass.md), because exact passes alone usually do better. That was measured at n = 24,000 and below. At 250,000 a single load ends at about 3 ε, and with exact passes alone [the hundred ended at up to 5.4](4361-why-a-load-took-a-second-exact-pass.md).

**Decision.** Above n = 100,000 the level is 6 ε. The gate is as it was, and so are the 8 ε beyond which no low-rank x is accepted. So an x of that size may now end between 4 and 6 ε, where a further step might have lowered it.
No test reaches that size. The log does not say by how much those batches missed, so some may still take the pass.
