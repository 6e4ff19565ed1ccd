# A failure has a type

**Problem.** An attempt's outcome was a string, compared in 22 places, and two flags beside it said that it was "not to blame". Each place that met a shortage or a fault decided for itself whether the matrix was at fault. The review of the design found three that decided wrongly, and the cases in [4841](4841-the-fp64-rung-judged-without-its-copy.md) showed a sound model failed as free to move.

**Decision.** `scheduler::Outcome` is an enumeration, and one table gives each its stored word and its cause: the matrix, resources or a fault.
- `set_outcome` asserts that resources never end an attempt, and the coordinator asserts that only the matrix has a verdict. The ladder counts only attempts that the matrix ended.
- `low_rank::blame` alone judges a lack of memory. It is the matrix's only if the factors have outgrown all workers, in even shares, with no other job in the way.

| the shortage | before | now |
|---|---|---|
| other jobs have the memory | back to the queue, at its old place | the same |
| the job's allocation is a part of the cluster | the next rung, and soon dense | the same attempt, on all workers |
| workers are down, and the job may go dense | the next rung | a pause, and the same attempt |
| a worker was lost during the epoch | counted as if it were there | counted as absent |
| a fault has left uneven shares | one more attempt, only without the dense method: a special case in the ladder | a pause, and the shares are dealt again |
| the FP64 rung has no room for its copy | the matrix was "free to move" | a shortage like the others |

The stored and reported words are unchanged, so no format is involved.

**Options that we weighed.** None of these was built.

| option | why not |
|---|---|
| always wait for absent workers | One dead worker of 256 would hold up, until it is removed, a matrix that needs the dense method anyway. Jobs must go on during a fault. So a job that may go dense waits only for a sixteenth of the memory or more, and for three pauses, which take seven to ten minutes |
| a pause that ends when the workers are back | It needs a new cause in the stored record. The usual retry comes after 60 to 90 s, and then twice as late each time |
| a confined job asks the queue for more | The queue doubles a reservation on each worker, which need not widen it. A matrix that is truly too large would be compressed six times, and now it is twice |
| a second `diverged` in place of `inaccurate` | It would change a reported word, and lose the tiles that the ring now takes over |

**What it costs.** A matrix that outgrows a narrow allocation and then the whole cluster is compressed once more before it goes dense. After a fault that left uneven shares, a job with no other method waits a minute where it began again at once.

**Two more bugs, found by reading the ladder with the causes in hand.**
- If skeleton tasks differed on the FP64 rung of a raw matrix, the job left that rung for good. It now repeats it without rounds, as the FP32 rungs do. Test: `Ladder.KeepsTheFp64RungIfItsRoundsGaveOtherNumbersWhenTheyRanAgain`.
- If the FP64 rung did not fit even the empty cluster, FP32 followed, and the job failed with that one's suspicion: "may be free to move". The reason now names the memory. Test: `Ladder.BlamesTheMemoryAndNotTheSupportsIfTheFp64RungDidNotFit`.

`ShortageOfMemory.*` tests the rule. It replaces `LowRankLadder.BeginsOnceMoreIfAFaultMayBeWhyTheFactorsOutgrewTheMemory`, whose special case is gone.
