# A row in the other form came during the commit

**Known** from [4082](4082-the-workers-code-what-senders-share.md), which left it open.

**How it showed.** One run sent a row raw and coded, with different numbers. If the second came after the commit had looked, both exited 0.

**Cause.** A worker sees two versions of one form by their names, and tells the record. Two forms are compared only by the commit's look.

**Fix.** Where an upload may have both forms, the commit notes in the record that it begins to look. A sender that finishes after that changes the note, and the commit is not written, but looks again. A sender that finishes after the commit compares its rows, as before. Such a commit no longer trusts the look of an earlier request.

Reading the record again after each part was the other idea. It leaves the time between the look and the commit's write, and doubles the voters' reads.

**Tests.** `CodedUpload.IsLookedAtAgainIfASenderFinishesDuringItsCommit` and `…NeverConfirmsBothASenderAndACommitThatDisagreeInARow`.

**Cost.** One more write of the job in the commit of several coding senders. Not measured.

**Left.** A plain HTTP sender is covered only if it ends with `POST /compare`, as our clients do.
