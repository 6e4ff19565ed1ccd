# Past 256 workers, a minority lost the job

Found by the review of 0cc5034.

**How it showed.** By the store's own planner, 499 of 1,000 workers at random took 9% of a matrix's parts, and 35 neighbours at each site took 7%.

**Cause.** Fragment numbers were the elements of GF(2⁸). So a block lay on 256 workers at most, and the aim stopped at 127.

**Options.**
- *Each fragment on ⌈W/256⌉ workers.* No new arithmetic, but on 1,000 workers parity would be 8.3 times the block in place of 2.1, on the disks and between the sites.
- **The same Cauchy code over GF(2¹⁶),** built as a quadratic extension of GF(2⁸). A fragment's two halves are the two parts of its elements, so a coefficient is a 2 × 2 matrix over GF(2⁸), and
  ISA-L still does the work. A coefficient of the subfield multiplies each byte as before. So fragments below number 256 have the same bits as ever, and can be mixed with wider ones. Decoding uses
  Lagrange's formula, since inverting a matrix of order 938 would take seconds.

**Fix.** The second. Every live worker gets a piece, and the aim is a minority of all. Repair widens what an earlier release stored; `farsolve cluster` shows the true tolerance until then.
Up to 256 workers, the same pieces go to the same places through the same arithmetic.

**Tests.** `Plan.OutlivesAnyMinorityOfOver256Workers`, `Plan.WidensWhatANarrowCodeLeftOnAThousandWorkers`, `Put.OutlivesAMinorityOfAThousandWorkers`, and in `Erasure` the wide code and a digest of
the fragments that 0cc5034 made. The test that kept a home's blocks among 256 workers demanded the bug, and is gone: what outlives 499 losses must be on 500 workers at least.

**Why the simulation missed it.** Its campaigns have 16 workers at most. The tests of larger clusters asked for 127, or lost one site or one worker.

**Cost,** only past 256 workers. Stored bytes and traffic are the same, in four times as many pieces on 1,000.
- Encoding a part of 16 MiB took 0.1 s of a core for 256 workers, 0.4 to 0.8 s for 400 and 1.1 to 3.6 s for 1,000, and the worst decoding about as long. Those are two runs on a busy machine; `store_bench` measures it.
- A worker that uploads talks to all the others, which [0202](0202-a-thousand-workers.md) had avoided. **That has not been run on a thousand real workers.**
- The higher aim takes more live workers: of 1,000, 500 for a small block, 507 for a block of 8 MiB of a result, and 516 for the largest parts. It was 132 at most.
- An upgraded cluster needs room for a second set of fragments, as after the loss of a site.

**What an independent attack found.** Nothing. It decoded every pair of 300 fragments, 130,000 triples across number 256, and 150 subsets of codes of 257 to 1,025 fragments, with up to 513 needed. It made 2,000 plans
for 2 to 2,000 workers that drain, fail, shrink and grow. By a count of its own, each outlived a minority, and none was refused where `check_enough_live` says that it will do.
