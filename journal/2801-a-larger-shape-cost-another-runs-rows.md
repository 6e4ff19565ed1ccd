# A larger shape that found no room cost another run's flushed rows

**Found by** reading [2570](2570-an-outgrown-upload-kept-its-room.md).

**How it showed.** A run flushed rows and left. Another opened the id with a larger n, and was refused for lack of room. The first run's rows were then evicted.

**Cause.** The claim is the job's. Once it had been outgrown, all the job's uploads counted as having given way. So they did if a part had ever failed to fit.

**Fix.** To wait for more room is not to give way. The newcomer waits, and the rows stay as those of an idle upload do.

**Test.** `FlushedAndIdle.OutliveAnotherRunWhoseLargerShapeFindsNoRoom`. The two tests of 2570 asked for the loss. They now have senders that stay, whose pieces still go.

**Cost.** Two such newcomers can wait for the room of each other's earlier runs, until a job is cancelled or expires. That was so already after a lapse.

**Left.** A later run that is granted the job's room, and then fills the disks, still displaces the earlier one. Otherwise a large upload could not be begun again.
