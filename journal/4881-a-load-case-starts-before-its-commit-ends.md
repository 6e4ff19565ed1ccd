# A load case starts before its commit ends

**Problem.** At the full size, a load case's commit took 4.5 to 12 s, and only then was it queued. The commit looks at every piece of the shared matrix, waits for any pair of twins that is paused, and makes the second copies of a worker that has died.

| option | |
|---|---|
| a quicker inventory | [Done once](4061-what-a-load-case-waits-for-before-it-starts.md). The waits for pauses and for repair remain |
| no look, and an acknowledgement after the solve | The acknowledgement would come 20 s later, and a lost matrix would not be exit 5 |
| **queue it, and then look** | Chosen. The commit replies when it did, with what it did, and the solve has begun by then |

The job is queued as a provisional one, which promises nothing. That write also renews the matrix's record as whole at two sites. So this is done only if the record says just that already, with no erasure noted, and at most one worker is down.
It is kept to low-rank matrices from eight times `defer_parity_from_n`, on 32 workers or more. A pin and a patch go the old way.

**Cost.** One more read and one more write in etcd. In the simulation, whose matrices have 80 parts, it gains nothing: 36 load cases with pauses took 4.2 s on average with it and 3.8 without, which is about the spread between any two of its runs.
If the look finds the matrix lost although its record says otherwise, the client gets exit 5 as before, but the job stays, and is treated like any whose input is lost.

**Test.** `Team.StartsALoadCaseWhileItsCommitWaitsForAPausedPair`.
