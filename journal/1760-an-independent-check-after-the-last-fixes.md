# An independent check after the last fixes

This repeats [1745](1745-an-independent-check-of-the-ledger-and-the-promises.md) at `0b95174e`, with new seeds and four clusters at once on a busy machine. The code was frozen, so nothing below is mended.
**No run had a wrong x, two answers for an id, or a lost acknowledged job.** None was run again to make it pass.

| run | seed | faults | acknowledged | x checked | alarms |
|---|---|---|---|---|---|
| `small` | 17601 | 8 | 380 | 419 | R8 and H4, on one matrix |
| `small`: `room`, `uploads`, `one_copy` | 17602 | 6 | 481 | 488 | none. Its time ran out before `power` |
| `default`, with 10 answers of n ≥ 4,000 | 17603 | 6 | 160 | 166 | R8 |
| storm | 17604 | 17 | 91 | 70 | none |
| the audit that the soak came from | 17605 | 8 | 120 | 92 | none |

The 50 tests of bursts and stored matrices passed. So did 24 of the simulation's 25 campaigns, with seeds 17601001 to 17601030.

## The alarms

- **Seed 17601001 of `*ComputedMatrices` breaks C4.** The coordinator cannot run the model, and is cut off for good from the workers, but not from the voters. It appoints a delegate in vain 138 times in 540 s.
  It would stand aside only if it ran the job itself. By reading, that was so at 4918b189 too.
- **R8 and H4** are two patched `conductors` matrices in mixed units. They are regular, with conditions under 200 in their best scales, but 1e16 and 4e16 after equilibration.
  They are refused without any fault too, and LAPACK's `dgesvx` also calls them singular to working precision. `--scales` solves both.

## Found by reading the last fixes, and then tried

| promise | case | result |
|---|---|---|
| O8 | Under a `--run` that is used again, a sender fails because its rows end past n | It leaves no note, and `commit` takes **a mixture of two matrices** |
| O8 | The first start's pipe is killed after its last row. The second's ends early, and the rows that it brought are unchanged | Likewise. If they have changed, the commit is refused |
| R13 | Floating nets of springs, n = 60 and 300, **cut off** after three or six decimals | 16 of 16 get an x, and 14 did before the rule on the rows' sums. Rounded, all 16 are refused. So are the 4 that we tried with `--entry-error` |

## Tests that had been changed

| test | against 4918b189, by reading |
|---|---|
| the simulation's client | No limit or seed has changed, and two sites are checked more often. It now excuses a patch whose base cannot be sent again. That is X49, but wider: the base may also have been cancelled, or have had a rival |
| the bar never falls | **Weaker.** The assertions are the same, but it waits 600 s for 120, and has no slow disks. What those showed in [1750](1750-an-independent-check-of-the-solve-the-upload-and-the-verdict.md), a slow compression that counts as a hang each time, is not mended |
| the fuzzer of replies | As strict for crashes. It ends the wait for an acknowledgement after one poll, so it cannot find a hang there |
| the benchmark's sink | As strict. It refuses the new route as it does a commit |

**Not run:** the power cut, `grind`, the groups `generations`, `repair`, `voters`, `members` and `links`, and separate machines.

## Afterwards

A holder of the role that cannot run a model now stands aside once five delegates in a row have failed. Seed 17601001 is among the tests. That change came after this check; the other two findings are in the README.
