# A verdict served other errors than it had judged

An independent check of the verdict found four ways to lose the entries' error, and later ones found three more.

| how it showed | cause | fix |
|---|---|---|
| A refused floating body got an x if its load case shared another's passes | A certificate did not say for which errors it held | It does, in the job's record too, and `Certificate::serves` decides. Records of earlier releases vouch for nothing |
| A base's `--entry-error` hid the rounding of a later float32 b | The statement replaced both errors | `entry_errors_of` takes the coarser. Only a statement of exactness overrules the form, and only for its own job's b |
| It also switched off the look at a later patch's digits | The same | A patch keeps the base's error, and drops its statement |
| An upload that was resumed after a lost quorum forgot that it looked rounded | The part was stored before the mark | The mark comes first |
| A float32 matrix of format 2 counted as exact | It has no mark | A very soft matrix is inspected without one: see [1952](1952-floating-bodies-are-told-by-their-sums.md) |
| A load case's id answered for a lender with another stated error | Only an error of its own is in the digest | A repeated commit compares the inherited one |

**Tests.** `test_entry_errors.py`, `Certificate.ServesOnlyTheErrorsThatItWasJudgedFor`, `StatedAccuracy` and `Verdicts`.

**Cost.** A load case on a matrix that an earlier release solved estimates the condition again. An exact matrix that needs `--entry-error 0` needs it with each patch.
