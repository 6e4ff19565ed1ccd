# X6 and X7 take nothing back

[The list of promises](../tests/audit/promise-list.md) marked two exceptions as taking back part of the requirement: *a job is acknowledged only once its id, A and b are on disk at two sites or more, and an acknowledged job is never lost.*
Both come from [solving before the acknowledgement](0500-solving-before-the-acknowledgement.md). We checked each against the code, and changed nothing.

**X6: a job that ends first is acknowledged while A has no parity.** `secure_and_acknowledge` first finds or makes two copies of every part of A at two sites, and gives b, the job's record and x full protection. So the first half holds to the letter.
Parity is our means to the second half: it lets an unfinished job run again. A job that has ended never runs again, and all that a client can ask of it outlives any covered fault.
Its A is a cache from then on, as every ended job's is, with parity or without. The simulation's `AcknowledgementAuditor` checks both halves at every acknowledgement, and `test_only_an_answer_takes_the_place_of_parity` does on a real cluster.
What a user can notice is X8: a later load case may need A again. [0764](0764-a-cached-matrix-is-not-moved.md) has made that rarer.

**X7: a solved job whose A is lost just before its acknowledgement stays unacknowledged.** Nothing has been promised for it yet, and the first half *forbids* acknowledging it, since A is not at two sites. Only its sender can change that, and every client that waits for the acknowledgement sends the parts again.
Nor could its x be withheld and its id freed: a client may have read that x already, which was verified against the whole of A and put on record first. The id would then get a second result.
No order of steps avoids the case short of storing parity before every solve, and even then disks can be lost before an acknowledgement. `Provisional.AJobThatIsSolvedAsItsMatrixIsLost…` shows that the job keeps its id and its x, and is acknowledged once A is back.
