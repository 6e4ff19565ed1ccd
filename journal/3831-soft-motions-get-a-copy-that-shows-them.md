# Soft motions get a copy that shows them

**Problem.** A weakly held body has six motions that a copy of six digits cannot see. Under a condition of 1e11, refinement then iterated on the stored matrix, for 60 to 130 passes. Over it, the model was said to be perhaps free to move, and went dense.

**Decision.** Rough factors *give way*, as `too_soft`, to the FP64 rung of [3830](3830-penalties-between-unmatched-meshes-stay-compressed.md). It is the copy that must be tight, not the factors.
- **When.** The probe's error has stopped shrinking, and two exact passes agree on its stiffness within a factor of 2, well above a null vector's. That is the fourth pass. A floating body's stiffness goes on falling, and it is refused as before, now at the pass that proves it.
- **How tight.** The copy's tolerance is a hundredth of the softness that was proven, from 3e-11 down to 1e-15.
- **The verdict** may then judge a condition of up to 1e14, as with ties. Every figure still comes from exact passes, and the gate is unchanged. A side column that is backward stable counts as solved, though rounding leaves it up to 5% of its load.

**What each change gave.** Springs on `dam`, with rounds.

| change | effect |
|---|---|
| FP64 factors and a copy of 1e-12 alone | solved at conditions of 4e9 to 5e11, in 7 or 8 passes. Failed at 4e12 |
| the estimates may stop at their rounding | 4e12 solved, in 15 passes |
| directions are not rounded to FP32 | 15 passes became 12, and 8 became 5 at 4e9 |
| soft motions are multiplied again once found | the first pass's error at 4e13 fell from 8e-10 to 9e-13. But the probe's first error rose from 2e-2 to 1e5 |
| a plain solve comes before the soft motions | that error fell to 24, and the probe converges |
| soft motions are kept while the adjoint has its turn | two later searches at 3e11 fell from 8 and 10 steps to 5 and 2 |
| eight random loads seek them together | n = 20,000: 104 steps became 79, of both attempts. No gain in CPU time was seen, but on 256 machines a step takes 2 s |

A soft motion is found as a small difference of many directions, so its image was wrong by 1e-10 of its length, whatever the copy's tolerance. We first blamed the copy, and 1e-15 changed nothing.

Tighter factors do not pay. At n = 20,000, a tolerance of 1e-5 in place of 1e-4 made 79 steps 71, and 330 MB of factors 530.

**Wrong turns.**
- Giving way as soon as the iteration on the copy stalled saved three to six passes. But nearly singular matrices stall too, and those are better judged by plain steps. Now the iteration gets two more cycles instead.
- With a tight copy, the probe of a floating body grows instead of showing its null vector. So the rung's second search, without the copy, stays.
- After the rung had failed, a job held to low rank went on through three FP32 rungs, and seed 17562041 of the simulation ran out of time again. Nothing in FP32 follows it now, unless it only lacked memory or did not compress.
- We meant to let the cost model decide when to give way. On one machine, we reckon that the rung costs as much as 70 passes, so there was little to decide, and a crawl often ended in the dense method anyway. It is not asked.

**Verdicts**, on 96 new draws of n = 1,500 to 2,400: springs of 1e-14 to 1e-7 everywhere or at 4 or 30 unknowns, floating bodies with and without noise, and unmatched meshes. Low rank alone, beside the earlier release's dense FP64.

| dense FP64 says | draws | the same | left to the dense method | otherwise |
|---|---|---|---|---|
| solved | 55 | 49 | 6, with conditions of 2e14 and more | 0 |
| undetermined | 17 | 4 | 13 | 0 |
| singular | 24 | 22 | 2 | 0 |

Before, low rank solved 22. The two x never differ by over 0.08 of their estimates together, and the same draws have warnings. Solved ones take 14 passes at most, in both attempts, and took up to 75. Twelve of 16 floating bodies are refused in 4 passes instead of 5, and the others in as many as before.

**New models**: six new seeds of ten families, by `solve --here` at n = 16,000. **All 60 stayed compressed, and 57 took at most 12 passes**, counting both attempts.

| family | passes |
|---|---|
| `coil`, `cracks`, `layers`, `raft`, `shell-roof` | 3 to 5 |
| `bearing`, `contact-springs` | 6 to 10 |
| `unmatched-ties` | 5 to 8 |
| `springs-1e-10` | 12, and once 13 |
| `penalty-ties` | 9 or 10, and twice 60 and 74 |

Those two had conditions of 3e12 and 7e13. Refinement stalled just short of full accuracy, and began again on the stored matrix. Tight ties now give way there too: 20 and 19 passes, in about the same CPU time. Eleven or twelve of them go by before the first attempt gives up.

**Time**, in user CPU-seconds for seed 31, one run each, with the making of the example. The aim was three times `dam`'s.

| n = 16,000 | before, seed 1 | now | over `dam` |
|---|---|---|---|
| `dam` | 6.9, seed 31 | 7.1 | |
| `unmatched-ties` | 43.5, dense | 20.3 | 2.9 |
| `springs-1e-10` | 49.9, dense | 28.8 | 4.1 |

Making the example is about a third of `dam`'s time, so the ratios of the solves alone are higher. In a profile of `springs-1e-10`, unpacking the copy took over a quarter of the time. The rung has not run at the full size, or on separate machines.

**What remains.** Under n = 20,000 a cluster makes no fine copy for FP32 factors, so tight ties still iterate on the stored matrix there. A floating body whose entries have errors near 2e-13 may be proven only to 7e15, and then goes dense as before.
