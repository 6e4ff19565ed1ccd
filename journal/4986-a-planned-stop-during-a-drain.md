# A planned stop during a drain

**Found by** an independent test of [4943](4943-drained-workers-brought-an-old-state-back.md).

**How it showed.** One site of three drained, and every node was stopped by a signal. Another site was lost meanwhile. Four of six workers came back, and the cluster waited for a forced recovery. If the nodes are killed instead, it serves, and so does the release before.

**Cause.** A worker that is stopped while it drains marks itself, even if all the others stop with it. It was then no part of a minority that was down, so 4943 is wrong that no covered fault waits for it.

**Still open.** Only read, and not built: the others could note their own clean stop, and a mark would count only beside a worker without that note. That changes the standing on disk.
Until then, end a drain with `--undo` before stopping the whole cluster.

**Test.** `tests/open_bugs/hang_planned_stop_during_a_drain.py`, expected to fail.
