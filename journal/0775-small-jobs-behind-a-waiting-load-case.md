# Small jobs waited behind a load case that waited for its matrix

Found by the audit at 9d5c3f0: the `default` profile, seed 951301, reported C4 once.

**How it showed.** While seven workers and three voters were down for 50 s, no new job was solved. The running job had resumed after 1.3 s, and went through four attempts until 114 s after the fault began.
A load case waited for its matrix, and two other users' small jobs waited behind that, for 120 s.

**Cause,** by reading. Not the fault, but [the queue's rule](../docs/sizing.md#whose-turn-it-is) that nobody passes another user's job after having had two turns since it came. The audit takes a newly solved job as its sign that jobs go on.

**Left as it is.** Letting jobs pass such a load case without limit would break the promise that a user's job waits behind at most two of another's (L4). The wait ends with the running job.
The audit's rule is unchanged, so it can report this again.
