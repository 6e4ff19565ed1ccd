# The release before refused a coarse pass

**Found by** reading what had changed in the requests between workers since 186af844.

**How it would show.** The second near pass had got a task of its own, `MULTIPLY_COARSE`. A worker of 186af844 refuses a task that it does not know as invalid, which ends the epoch. So during an upgrade, a coded job that came to that pass would have failed again and again. No release had this.

**Fix.** A coarse pass is a near one with a flag. A worker that ignores the flag gives a finer product, which serves as well.

**Test.** `Proofs.AreNotAskedOfWorkersOfAnEarlierRelease` checks the tasks that are sent. The old number is reserved, so no code can send it.

**Cost.** None.
