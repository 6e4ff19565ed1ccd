# A load case could answer another matrix on other processors

**Known** from [2900](2900-the-entries-of-a-model-were-forgotten.md), which left it open. If a model's digest differed from that of its first solve, and no live worker had the first kind of processor, the load case was answered anyway.
The argument was that a sound program may round otherwise there, and that a checksum cannot tell one unit in the last place from 0.1%.

That is true, but it is an argument for refusing. The refusal costs a user one command, since the model is small. The answer could be to another matrix.

**The rule.** A load case is answered only with the digest of the first solve.

| who has the first kind of processor | what happens |
|---|---|
| a live worker | In the dispute that follows, only that kind votes. The others are left out, even if they are most |
| only workers that are down | The job waits, so a covered fault fails no job |
| nobody | The job fails, and says to submit the model again |

New processors that give the same bits pass, as before. That is every statically linked model whose library takes the same code path.

**A second way in,** found while reading for the fix. With two old workers of eight, the old kind lost the vote, was left out as odd, and so was "not live" for the comparison. The first row of the table closes that.

**Not chosen.** Keeping sums of the entries, to compare with a tolerance: a change under the tolerance passes, and the stored factors' verdict would be of another matrix.

**Tests.** In `computed_test.cpp`: `ALoadCaseIsRefusedIfARowChangesWithAllProcessors`, `…GoesToTheFewProcessors…` and `…WaitsForTheProcessors…`.
The test that wanted an answer on processors that round otherwise demanded the bug, and now has processors with the same bits.

**Cost.** None unless the digests differ. Then one attempt is void.

**Left.** A model that only data format 3 has solved has no digest. Its first load case answers the entries that the program gives now, and fixes them.
