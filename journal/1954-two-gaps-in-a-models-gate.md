# Two gaps in a model's gate, and one in its b

[1430](1430-cross-approximation-of-models.md) and [1416](1416-one-matrix-from-many-evaluations.md) had left the first two. An independent check of the core found the third.

| how it showed | cause | fix | cost |
|---|---|---|---|
| An x could break the rule of 1% | The gate assumed that no entry is 10⁴ times any that was sampled | The first pass also gives \|A\|·1, which bounds each row's largest entry | one column in one pass |
| An x could answer rows from two kinds of processor that disagree on them | Only one part was evaluated by all | Before any answer, the commonest kind evaluates the others' parts. A difference is a dispute, as before | nothing with one kind; else a trial for each such part |
| A b of which the program wrote only the nonzero entries got loads from its last answer | The window was not cleared, and b was computed once | It is filled with NaN first, and b is computed twice | twice the time for b |

**Tests.** `EstimatedScales`, `Verdicts`, and `test_a_model_whose_b_has_no_fixed_bits_fails`.
