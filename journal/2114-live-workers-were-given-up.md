# Live workers were given up

**Found by** a run on 256 machines ([1505](1505-the-main-job-again-on-separate-machines.md)).

**How it showed.** Six live workers were left out of a job as their connections timed out.

**Cause.** `EpochSession::on_loss` accused a peer after two lost connections 6 to 25 s apart, even if it answered in between, and one accuser is enough.

**Fix.** It pings the peer first. An answer begins the count again, twice at most in an epoch, since a path may carry only small packets.
The simulated world shows this cause. That it was also the one on the machines, and in [1727](1727-past-runs-at-the-full-size.md), is not proven.

**Test.** `PassingLosses.*`.

**Cost.** A broken link is reported a second later.
