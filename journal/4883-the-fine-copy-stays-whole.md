# The fine copy stays whole

**Found by** [the peak](4460-the-peak-again.md), in which two jobs lost part of their copy, and then 250 and 507 s in iterating on A; the first row by reading.

| cause | fix | test |
|---|---|---|
| A worker that was paused at the roll call was taken to hold no patch, for the whole epoch. So a fifth of the patches with three holders had fewer, and products waited for pauses that a twin should have hidden | It becomes a holder when it answers. Helpers that have begun do not hear of it | `Team.AsksAHolderOfAPatchThoughItWasPausedAtTheRollCall` |
| A patch whose holders were all lost was made again only on the FP64 rung | A product that needs such a patch ends the epoch on every rung. The next one makes it again, and resumes from the saved replies. Borrowed factors go on without, since their matrix may be gone | `CompressionFaults.APatchThatIsLostDuringRefinementIsMadeAgain` |
| One failed product ended the use of the copy. That includes a wait of 30 s for a patch that was still being filled, and at the peak filling took up to 141 s | The next step tries again, up to four failures in a row | `CompressionFaults.TheFineCopyIsTriedAgainAfterOneProductHasFailed` |

**Options for the second.** Ending the epoch as soon as the holders are lost would throw away a gate's pass that needs no copy. Filling the patch within the epoch would save a start of a few seconds, but would be a second way to do the same, and would not take back a site that has returned.

**Cost.** A lost patch now costs an epoch, and the compression of its rows. A patch that was dropped for want of memory costs three more products that fail. The peak was not run to time this.
