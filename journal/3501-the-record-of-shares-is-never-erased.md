# The record of a job's shares is never erased to end one

**Known** from [2105](2105-an-unshare-on-full-disks-ended-other-shares.md). Past sixteen `unshare`s on full disks, the job's record of shares was erased, so that it could not bring the ended one back.
If every voter's disk was then lost, the job's other shares and its renewed pin went too. Those had been confirmed, and the `unshare` had not: it was exit 3.

**The rule.** What was confirmed outranks what was not. The record stays until a later one is stored. Only an expired upload's is erased, since it has no pin, and all its shares end.
The seventeenth `unshare` takes effect, is exit 3, and is tried again every 10 s. Only the loss of all voters' disks before there is room undoes it, as it may any request that was exit 3.

**Not chosen.**

- A longer list. The standing must fit a page beside the roster, and any length has a next `unshare`.
- One entry that suspends all of a job's readers. It is bounded, but ends confirmed shares again.
- Refusing the `unshare` outright. The reader would keep access for certain, in place of after a disaster.

**Test.** `LostKnowledge.TheSeventeenthUnshare…`. **Cost.** None.
