"""Other tests have their cores to themselves. Here the nodes must fight for theirs."""

import os
import subprocess
from contextlib import ExitStack

import pytest

RIVALS_FOR_A_CORE = 3
# In a session of its own, as each node is, since the kernel may share a core out between sessions.
RIVAL = ["setsid", "setpriv", "--pdeathsig", "KILL", "sha256sum", "/dev/zero"]


@pytest.mark.disk
def test_every_promise_holds_through_a_crash_on_overloaded_cores(trial):
    """Overload may cost time, and even a needless recovery."""
    with ExitStack() as rivals:
        for _ in range(RIVALS_FOR_A_CORE * len(os.sched_getaffinity(0))):
            rivals.callback(rivals.enter_context(subprocess.Popen(RIVAL)).kill)
        with trial.busy() as job:
            trial.cluster.kill(job["coordinator"])
        trial.watch("running", lambda job: bool(job.get("recoveries")))
        assert trial.outcome("running")["recoveries"]
        trial.verify(left_down=[job["coordinator"]])
