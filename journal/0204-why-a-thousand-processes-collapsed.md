# Why a thousand processes collapsed

[0202](0202-a-thousand-workers.md) left this open, and blamed keep-alive probes twice. This time we read the kernel's counters in one site
every two seconds while the job began.

**What they showed.** Probes were a few thousand a second, and no trouble. In its first ten seconds the job opened 120,000 connections from that site,
and the machine had 400 runnable threads. The emulated links then carried 1,000 to 20,000 packets a second, and dropped two of every three. After 8 s without
an acknowledgement connections were given up and opened again, the voters lost each other, and it never recovered.

**Cause.** The links' threads run at niceness −15, which we took for enough. But Linux's autogroup first divides the processors among *sessions*,
and every node has one of its own. All twelve links together got one four-hundredth of the machine. The first run, which passed, probably had
autogroup switched off for a benchmark; we did not record it.

**Change.** The lab also lowers its session's niceness. In the same job, on a machine that was as busy, the links dropped 115,000 packets in all
against 1.7 million, and 1,900 connections timed out against 117,000. The job still lost its coordinator once, and then went on.
The voters' part in that is [0203](0203-a-crowd-at-the-voters.md). With both changes, and 1,000 workers on 64 machines, such a job was solved in 68 s.

**Left alone.** A job forced onto 1,000 workers still has over a thousand sockets on each, since the duties of a step rotate.
