# Live workers were given up

**Found by** a run on 256 machines ([1505](1505-the-main-job-again-on-separate-machines.md)).

**How it showed.** Six live workers were left out of a job as their connections timed out.

**Cause.** By reading, and not reproduced: `EpochSession::on_loss` accuses a peer after two lost connections 6 to 25 s apart, even if it answered in between, and one accuser is enough.

**Fix.** None yet. An answer in between should begin the count again, a few times at most, since a path may carry only small packets.

**Tests.** None.

**Cost.** None.
