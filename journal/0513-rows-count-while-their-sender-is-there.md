# Rows count only while their sender is there

**The problem.** A commit without digests takes whatever rows lie under its id. Senders that exit make that safe enough: the
commit follows their exit, and rows that differ are a conflict. Senders that stay never exit first, so the commit waits for
them, and invites being started early. If an abandoned upload had left rows under the id, an early commit took those, and
`commit` and `result` exited 0 with the x of a mixed matrix. Only the late sender was told. A review of the client found it.

**Options.**
- A warning in the documents. It was there, and a wrong answer by misuse is still a wrong answer.
- Senders write their rows into the job table. 256 writers would contend for one key, and a killed sender would still be listed.
- Workers remember who has polled lately. A script that kills the old senders and starts the new ones is quicker than any "lately".
- A roll call, which we chose. The commit asks every worker which rows' senders it hears *from now on*, and only then looks for
  the parts. In the other order, it could see the old rows and then hear the new sender. It needs no clock and no disk.

**The cost.** A commit waits up to two seconds for the senders' next poll. Once one sender stays, all must, since the rows of
one that has exited cannot be told from abandoned ones. Mixing gained nothing anyway: parity then came first.
And if a sender dies between its last row and the commit, the commit gives up after a minute, until that sender is run again. Its rows are then read again, but not sent.

**What remains.** With no sender that stays, an id's rows are its matrix, as the interface says.
