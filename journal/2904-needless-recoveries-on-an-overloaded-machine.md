# Needless recoveries, and two slow tests, on an overloaded machine

**Seen** by an independent check of [2601](2601-snapshots-for-a-power-cut.md): dense jobs recovered from "stopped answering" though no worker had a fault.

**Reproduced,** with about ten times as much work as cores: n = 3,000, panels of 32, four workers, 120 ms between sites and a budget of 10 s. The code before 2601 did so in two runs of three, so the snapshots are not the cause. Every job that was left to run was solved.

**Cause: not found.** It nearly always comes at step 63 or 73, where a slab seems to be gathered. The silent worker's loop kept running, and its sockets showed no backoff. One run with its folders in memory had no recovery.

**What failed.** Replies of up to 64 KiB are urgent, so a crowd of them could hold up a poll. Neither of these changed anything in three runs, and neither was kept.

- Sending small payloads as bulk once 256 KiB of them are unanswered, as a snapshot's pieces are.
- At most 2 MiB of small patches in flight for a slab.

Not looked at: whether the burst of patches makes the pacing or the routing between sites hold up the poll.

**The two tests** `…restores_lost_tiles_from_a_snapshot` need 350 steps across sites within 180 s, for two jobs at once. At that load the complex one's steps missed the limit side by side on today's code, on the code before 2601, and on 6eb1987f. No needless wait was found by reading, and nothing was changed.
