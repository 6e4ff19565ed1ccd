"""What each machine does to its own worker during a run."""

import random
import threading
from contextlib import ExitStack

from .machine import Machine
from .pauses import PAUSE_PERIOD_S, pausing


def disturbed(machine: Machine, run_id: str, pause_all: bool, crash_after_s: float | None) -> ExitStack:
    """The id decides the pauses' phases, and whose worker crashes. That one starts again at the end."""
    stack = ExitStack()
    if pause_all and machine.host in machine.workers:
        phase_s = random.Random(f"{run_id} {machine.host}").uniform(0, PAUSE_PERIOD_S)
        stack.enter_context(pausing(machine.worker_pid, phase_s))
    victim = random.Random(run_id).choice(sorted(machine.workers))
    if crash_after_s is not None and machine.host == victim:
        crash = threading.Timer(crash_after_s, machine.kill_worker)
        crash.start()
        stack.callback(machine.restart_worker)
        stack.callback(crash.join)
    return stack
