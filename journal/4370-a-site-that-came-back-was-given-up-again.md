# A site that came back was given up again

**Problem.** In [the peak's third run](4460-the-peak-again.md) a site was cut off for 60 s, and its workers stayed lost to the running epochs for good. So half of the strips had one reader.
One job of 60,000 spent 297 s in four near passes.

## Two causes

An epoch does take back a worker that answers again. The only test of that healed the cut within seconds.

| cause | how we knew | the mend |
|---|---|---|
| **Old complaints.** A worker that had lost connections to a peer for over 6 s reported it as unreachable for ever. The coordinator ignored that while the peer was lost, and believed it once it had taken the peer back. A worker given up for that reason never returns | In the second of the healing, one job's log began to name 41 of the site's workers that "could not be reached by other workers" | A worker forgets its troubles with a peer that is lost, and all of them while it is lost itself. A path that is still broken earns a new complaint after 6 s |
| **A session ended after 60 s without a request,** which is just the length of that cut | In another job only 10 of 25 were named so, and the others never read again. That they had ended their sessions is inferred | A low-rank session waits 180 s. A new epoch, or another job's fence after this one has ended, still ends it at once |

**Method.** Eight simulated workers, of which a site of two is cut off while they factor.

| the cut | before | now |
|---|---|---|
| 40 s, four seeds | both taken back, and then given up again as unreachable | both stay |
| 80 s, three seeds | neither taken back | both stay |

The gain in time has not been measured, and the full size has not been run with this.

## Not done

- **A new epoch between passes,** our first plan. It takes about 7 s, and would also cover a longer cut, or one that began before the team had its tiles. But it needs a rule against loops, and the cause was simpler.
- **Passes with the transpose are not hedged at all.** That job was transposed, and its sums are added up on their way, so every pass waits for the slowest reader. With the site back, no twin has a double share, but none helps a slow reader either.
- In that job's timeline no task ends between seconds 399 and 470, inside such a pass. We did not find what it waited for.
- The same job lost its fine copy 40 s into the cut, since one patch had no holder left that answered. It does not try the copy again in that epoch, so each later step cost a near pass.
