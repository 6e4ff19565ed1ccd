# Two exact passes, with an iteration on the fine copy before each

**Replaced in part:** a coded matrix takes only one exact pass, by [4000](4000-one-exact-pass.md).

**Problem.** Every step of refinement read all of A: 7 passes for `dam`, 9 to 15 for harder models, and 13 to 65 for a patch test. Rougher factors would have made that worse.

**Decision.** The outer refinement and the gate are as they were, and see only exact products. One solve through the factors has become an inner iteration on the copy: flexible block GCR, preconditioned by them.
The first cycle takes the loads to half of FP64's digits. The first pass measures them and forms the probe's right-hand side. The second cycle goes on until each row's predicted residual is 2ε of its terms, and the second pass is the gate.
If a search with the copy fails, it is repeated without. So a wrong copy costs time only; the tests try ten kinds of damage at five moments.

Passes, and solves in brackets, with the sequential reference at n = 4,000, a tolerance of 1e-3, and A plus a perturbation of 1e-9 as the copy:

| | its own load, with the probe | six load cases | six patch tests |
|---|---|---|---|
| `dam`, `bridge` | 6 (8) → **2** (9) | 6 (6) → **2** (7) | 33 (31) → 6 (9 to 11) |
| `hollow-section` | 7 (9) → **2** (10) | 7 (7) → **2** (7) | 46 (48) → 11 (35) |
| `thin-walled` | 8 (10) → 3 (13) | 8 (8) → 3 (10) | 49 (51) → 15 (54) |
| `helmholtz`, `raft`, at 3,000 | 5 → **2**, 14 → 3 | | |
| a floating body, to the proof | 11 → 7 | | |

A patch test usually passes the gate at the second pass. The others measure its forward error in doubled precision, since in SI units the bound from the norms is useless.

On 256 machines, one load case of `dam` 250,000 refined for 9.8 s, with a copy of 3e-7: 2.7 s in 13 solves, 2.8 in 13 products, 3.9 in 3 passes, and 0.4 in the coordinator's arithmetic. It had been 11. That is one run, and the aim of 5 s for the whole job is missed.

## Each choice by itself

| choice | gain, in solves at n = 6,000 and a tolerance of 1e-2 |
|---|---|
| up to eight columns share their directions | `thin-walled`: 22 → 19 for one load and the probe, 21 → 16 for six loads. `dam`: none |
| the first iterate of a wide batch is rounded to FP32 | that pass moves half the bytes, for up to one more solve |
| an entry that a correction cancels becomes zero | sparse solutions and equations such as xᵢ = 0 are exact at the second pass |

When the directions fill their memory, the longest stay, since those are the soft motions. With only eight for each column, `thin-walled` at 3e-2 stalled, so a low-rank attempt may take 512 MiB for them.

## Wrong guesses

- **That a copy knows its accuracy.** It states that of its worst strip: 1e-6 on `bridge`, where 1e-8 was seen. We stopped at thirty times the stated figure, and on 256 machines that cost a third pass and 2.7 s. Now the first cycle has a fixed aim, and the second goes by what the first pass showed.
- **That early zeros would help without a copy too.** They took `dam`'s patch tests from 35 passes to between 12 and 23. But of 1,080 small cases three more went unsolved, and 18 penalty models were accepted only by the gate's guard, where 5 had been. So they are used only with the copy.
- **That better solves can only help the estimates.** See below.

## The estimates

The iteration can converge on a matrix whose softest motion the factors know nothing of. They would then choose the wrong columns for the condition. So if a direction is longer than the estimate allows, the columns are chosen again, with inner solves.

The check against 113 bits found **one wrong x in 40,000 seeds**: a triangular patch test in float32, with units over 40 orders. An inner solve leaves noise where the factors leave zeros. Times a huge weight, that picked an unknown which nothing moves,
and the signs of its row happened to cancel in the one that mattered. Rough factors have such noise too. Now a pick that the measurement does not bear out is followed by a load with random shares.
Seeds 1,000,001, 2,000,001 and 3,000,001, with 39,999 more each, then gave no error over 2.2%, and none over 2.5 times its estimate. One Vandermonde matrix that LAPACK trusts was called free to move, by the dense method too.
